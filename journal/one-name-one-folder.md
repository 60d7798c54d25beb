# One name has one state folder

## The problem

Machines that were cloned with one state folder took turns under one name. The ledger told them apart by a nonce for each round, and guessed which of them a round should wait for. A clone that had fallen silent makes the very calls of a disk that was replaced, so either its examples waited in silence, or every old disk held a round for its window ([404](bugs/404-a-twin-closes-the-round-on-the-other.md)). [140](bugs/140-clones-undid-each-others-legs.md), [814](bugs/814-a-lost-ticket-was-taken-for-a-clones.md) and [816](bugs/816-four-finished-clones-lock-out-the-others.md) were of that family.

A depot's device that had lost every note of its name looked for its bookmark by a hash of its last 16 lines. Each shape of file that broke that proof got another search, and one could not be searched ([788](bugs/788-followed-lines-are-acknowledged-twice.md)).

## What was built

Each start draws a random term, and takes the name with a `FolderTerm` record. A call, a report or an assignment under an earlier term is refused. The refused folder says so once, writes `fenced`, and ends with the commands that give it a name.

The hard part is that a fenced folder is restarted by its supervisor, and a restart is a newer start. An old disk that is put back must take the name, and also comes with an earlier term.

| What keeps it refused | What fails |
| --- | --- |
| Nothing: the latest start wins | Two supervised clones fence each other for ever, which is 140 |
| Only the latest term may start | Every old disk needs the operator |
| A mark in the refused folder | Clones that never run at once, as under cron, are never told. Each looks like an old disk |
| **That mark, and the ledger fences a term that is replaced from another lineage** | Putting back an old copy, and then the newer folder again, needs a new token. That is the same history as two clones, so it asks |

These were settled by going through the histories, which are now `tests/ledger/test_folder_terms.py`. No threshold or timer is left.

**A start names the term that it replaces.** Without that, a first `Hello` that lay in a paused coordinator would land after the device's own restart, and fence it. The usual start guesses its own former term, so it costs no further call.

**The term is written after the ledger has it.** Written before, a crash in between makes the next start look like another lineage, and fences a term that a backup of the disk may hold.

**A restore forgets who has the name**, and the running start takes it again. Otherwise every device that had restarted since the backup would be fenced.

## The serial

| `--name SERIAL` could | |
| --- | --- |
| Give a new name, which inherits the former one's lines | The former name stays enrolled and is waited for, and recovery has a second path |
| Be hashed into the name | Devices that have joined could never add one |
| **Be recorded with the name, so that the depot's token gives that name to a new key** | A wiped device is an ordinary lost disk |

It also tells a clone from its original before either is fenced, so a depot's image parts by itself.

**Cost.** Whoever has a depot's live token and guesses a serial can take that device's name, as a token for the name would. The device then says that it was replaced. And a depot's device that gives no `--name`, and loses both notes but not its files, would train them again, so it [is refused](bugs/2140-a-depots-device-with-no-name-trains-its-files-again.md). A default serial was rejected: images share their machine id and path, so each join would evict the last.

## Wrong guesses

- The reply first said which term has the name, and a device asked again until that was its own. A test's stand-in for a coordinator said nothing, and the device called it for ever. The reply now names a term only if it is another's.
- `Device` is made anew each night, so a start had to be the `Trainer`. Otherwise an idle original would take the name back each evening.
