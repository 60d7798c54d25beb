# Upgrades

## The problem

A release converted no other's ledger, and `RULES` stayed 4 through 64 changes of its lock. An upgrade in place crashed the servers, or lost
acknowledged examples: 114 of 228 in one trial. Release 0.2.0 changes the records, the state, the store's files and the devices' folders at once.

## What must run the old rules

The log holds proposals, so only the rules that wrote it can say what it means.

| Option | Why not, or why |
| --- | --- |
| Convert the last snapshot | It is behind. In a night of two devices the snapshot was at record 25 and the verdict at 30. |
| Keep the old rules in the source | Every later change would have to leave them alone, and they import the rest. |
| Have the user run the old release's `trim` and `backup` | Every old backup would need the old release installed, for ever. |
| **Ship the old release as an archive** | 580 KB, pinned by hash, run in a subprocess. Chosen. |

The first plan was to freeze only `ledger/`, at 40 KB. That fell when the store changed too: only the old start gate can say which of three old disks
is right. So the archive has every server's code, and `upgrade` is the old release's own backup followed by the new release's own restore. The new store
therefore never reads an old layout. The price is that the archive's libraries (`nats-py`, `msgspec`, `pydantic`, `protobuf`,
the NATS server) must go on running it. The fixture test fails if they stop.

The state crosses as msgpack with its fields' names, since the records are stored by position. `msgspec.convert(from_attributes=True)` then ignores an old field
that the new struct lacks, which would hide a loss. So a test walks both trees, and fails on any difference that `NOT_COPIED` does not list.

## Several machines, with no channel between them

Each machine must stop its old node and start a new one, and only the operator's machine knows when the backup is safe.

| Option | What went wrong on paper |
| --- | --- |
| A mark in the old store, at which each machine switches | The first two to switch take away the quorum, and the third never sees the mark. |
| Switch when a peer's `/health` shows the new release | It acts on an unauthenticated answer, and a killed machine needs a second way to learn. |
| Two commands, typed in order on each machine | Works, but a forgotten step starts an empty ledger. |
| **Run both stores at once** | The old nodes move 15 ports up, inside the range that the firewall already opens. A machine swaps when it sees a whole ledger in the new store. One that misses that moment sees it when the others run `up`. Chosen. |

## Two histories that look alike

A staged store that is whole looks the same whether or not the old release trained more nights after it was made. Swapping it in would lose those. Two facts
remove the guess. Before anything is restored, the old log gets an entry that no old reader passes, so that store can acknowledge nothing more. And the staging folder is named by the
old store's identity, which a restore changes. The entry comes after the backup and its conversion, so a refusal leaves the old store usable. If a stray
server's record lands between the two, the backup is taken again.

## Choices

- **Open legs stay open.** The plan was to refuse them. But a device's unsent update belongs to an open leg, and refusing it would train its passes twice. To the ledger an upgrade is now a restart. The fixture's unsent update is acknowledged.
- **No new epoch**, and no new kind of record. Tokens stay valid, and the archive goes on with no gap.
- **Old devices are refused with `wrong_model`.** Release 0.1.0 parses the reason, and has three behaviours: `not_enrolled` erases its held-back examples, most others send it on to the next round in a loop, and only this one ends it with the message and touches nothing.

## Wrong guesses

- That a fixture of the small model would be small. It was 30 MB, since a version's optimizer grows with the square of the width. A random model of width 32 gives 1.2 MB.
- That a node's folder can be renamed. The promise check's reader pointed out that it may be a mount point, where the rename fails after the old ledger has been ended. Now only contents move.

## Not done

- A ledger from a commit shortly before 0.1.0 that still decodes is converted by 0.1.0's rules, which may judge it otherwise. Nothing in such a store says which commit wrote it. One from `a0ed22a` does not decode, and is refused in one line.
- The largest upgrade tried has five devices. The swap was killed before each of its renames, and the whole command in its backup and its restore, but no power was cut.

## Refusals from a stale ledger

A coordinator that lagged called a fresh token expired. Every refusal that reads the ledger was then looked at. Three more could be undone by a later record: a key that has joined
again, at a coordinator (which made the device erase its held-back examples) and at an aggregator, and a recount of a leg whose latest steps the aggregator had not read.
All now read to the log's end first. A stranger can cause that read, so callers share one and it writes nothing. The other refusals rest on facts that never go back, or on a record that the rules judge.

## From 0.2.0

Release 0.2.0 is commit 66e4b0a1. Its rules were locked, and its fixture was written by that commit's own programs, before anything changed.
Its store's files can be read by the next release, so there was a choice.

| Option | Why not, or why |
| --- | --- |
| Convert in place: put a new snapshot, and trim the log behind it | No blob is copied. But it is a second procedure with its own interruptions, it destroys the old log, and an old server that is still running could write behind the snapshot. Not built. |
| **The same way as from 0.1.0** | One procedure, and one reader for both archives. Every blob is copied twice, and a bucket keeps the old ones until the operator deletes them. It also moves one copy of each blob to three, which bug 731 asks of these deployments. Chosen. |

The folder's format rose to 3 although no file changed, since that is what keeps a node with the old log from starting.
A machine with no disk of the store cannot know which release to run, so it asks the others' new nodes.

The table above says that a machine swaps "when it sees a whole ledger". That was [bug 710](bugs/710-upgrade-swapped-in-an-empty-ledger.md). Three ways to keep other writers out:

| Option | Why not, or why |
| --- | --- |
| Keep the restore's mark from the start | A client puts the mark, so a server that is already waiting for the store can win. Store machines also wait for the operator's with no mark at all. |
| Run the new nodes on other ports too | A machine that misses the swap could no longer finish beside peers that are up. |
| **The new nodes name the blobs' place only to the upgrade** | Every writer lists snapshots first, so it holds from the node's first instant, and for 0.2.0's programs too. It ends with the process, so nothing is left to clear. Chosen. |

A wrong guess: that the fixture's writer needed no change. It left out `*.log`, which in 0.2.0 are the ledger's own segments. The old gate refused to start on that first fixture.

## From 0.3.0

Release 0.3.0 is commit 31694c16. Its rules were locked and its fixture was written by its own programs, before anything changed, and it is upgraded in the same way.
Every earlier release's state now passes through its converter too, so a field that this release drops is converted in one place.

A wrong guess: that a release which runs from a folder also runs from an archive. This one starts its children through a module that it names by its path,
and Python takes such a path inside a zip file for a folder. Its store nodes never came up. The archive now has a copy of that module where Python looks for it.
