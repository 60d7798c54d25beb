# An identity for each example

## The problem

Release 0.1.0 [knew examples by their content](examples-by-content.md), and inferred from it which had been trained. That caused 14 of its 48 known issues.
Two histories can give the same bytes and need opposite answers: a day's work from one stock list, and yesterday's file sorted. Each fix moved a threshold between them, and `matching.py` grew from 142 lines to 447.
With a file that is overwritten daily, 12 of 779 lines were trained while the device said "0 left".

## The choice

Record the fact where there is one, and otherwise ask. An example is a numbered row of a queue in SQLite. A followed file is a queue whose rows have no text, under three exact rules, and `--files` says which of two look-alike habits the application has.

| Four devices overwrite `today.jsonl` for three days, through the real commands | Saved on days 2 and 3, of 2,779 | The device says |
| --- | --- | --- |
| No option | 157 | that the rest equal saved lines, and names both options. None is called saved |
| `--files replace` | 2,715, and 64 held back | 0 left |

The default is now stricter than 0.1.0 for an application whose lines honestly repeat under one overwritten path: its lines wait until it says `replace`. That is the price of never guessing.
Parking the whole rewritten file was the other option. Training the lines never seen there is safe under both habits, so they are trained.

## Why each writer has a queue of its own

With one queue for the database, an old or cloned disk gives new examples numbers that the ledger has as saved. In an abstract model of 2,000 histories with clones, old disks and restores, that lost examples in silence in 1,778.
With a new queue for each writer none was lost or doubled. A row carries a hash chain of its queue up to itself, begun from a random number, or from a batch's name and content. So the chain both names the queue and proves what is in it, and a bookmark needs no queue ids.

What remains is a memory snapshot of a running writer, whose two copies go on in one queue. If the second is at least as long as the saved span, the chains differ and it is parked. If it is shorter, it looks just like an old disk. A batch name closes that.

## The bookmark

It has 24 spans of 42 bytes. Each update adds its leg's spans to the ledger's last bookmark, so clones extend one history.

- **Joining spans at once was wrong.** Two clones that append to one saved file then saw a span that began in their shared lines and ended elsewhere, and the second parked its own 60 lines. Spans of the last four readings now stay apart.
  Keeping them apart by round failed in the same way for a clone made in mid-round, so the key is the position at which the device last read.
- **Skipped lines** would cut a file into hundreds of spans. A span runs across them and counts them. If another disk finds as many, they are those; otherwise it parks the span.
- **Older files** share one sum, which proves them saved. With only that sum, one deleted old file would park tonight's new ones too, so a Bloom filter of first lines rules those out. A filter never calls anything saved.
- **Forgotten queues.** Parking all that a too-old disk has would also park a new state folder's first examples. Each database has a random mark, and the bookmark the union of those that have trained, which tells the two apart. Batches have a filter too, since they may be given again.
- **Parking a file whose path is known but whose content is not**, after a loss, was tried for every mode. The commonest loss is the whole disk, after which the application begins `day.jsonl` anew, and every such device needed a visit. It stays for `unique` alone, where the promise check showed that it must park more: 51 lines of an earlier version of a sorted file were trained twice.

It costs more than before: about 1 KB a device after 24 daily files, where 0.1.0 had 241 bytes and its samples.

The search for a depot device's former name by its last 16 lines was removed, since it serves only followed files. Such a device then trained all of them again, so it was put back, with 0.1.0's labels.

## A file that is mended

Rows number a file's sound lines, so mending a broken one, or giving `--field`, changed every later chain. The saved lines became unsure, and the advised `replace` doubled them. A `--field` that changed the text doubled them in silence.

| Option | Result |
| --- | --- |
| Know a file by its raw lines | Immune to `--field`. But a note that an application updates in a line would make it new, and 0.1.0 stored no raw hashes |
| A row for each broken line | One for one fails the commonest mends: two lines that ran together, and one cut in two |
| Record where broken lines were, and the fields | Chosen. The file is read again by its former fields, and matched with a wildcard at each place. The converter's alignment became a case of this |

Copying states once was not enough: in 3 of 40 histories a restored bookmark told of the former rows, and lines were doubled. Each row now keeps its heir, and states are passed on after every catching up. Then none of 100 was doubled, and one parked lines.

A line's `system` was left out of its digest, to match 0.1.0's. Two files that differed only there were copies, in any mode. It now changes the top 24 bits, and 0.1.0's digests are compared by the rest.

## What testing found

`tests/device/test_histories.py` draws histories of 60 steps: adding, appending, rotating, copying, sorting, kills, images, clones and restores. Over 1,000 seeds were run.

| Fault | Found by |
| --- | --- |
| A restore forgot the saved rows that were still sought, so a batch that came again was doubled | the histories, once they retried batches on old disks |
| A backup that lacks an update takes the position back and keeps the bookmark, so 240 rows were called saved and never trained | a test of the real `restore`. The stand-in ledger lacked that step, and now has it |
| Of two copies that were appended to differently, the second was wholly new | a written scenario. In the histories the copy was always read first |
| After a restore to a later backup, lines that the bookmark found in a gone version of a file were trained again in the present one | the histories |
| Retrained rows were held back, and so measured a version that had been trained on them | the promise check |
| Six examples at the edge of a window made a run too short to tell, and trained in the wrong cluster | an old test. Windows now overlap as they are placed |

The converter was given 120 random state folders that 0.1.0's own code wrote. Nothing was doubled, or lost in silence.

| The folder was | Histories with parked lines, of 120 |
| --- | --- |
| converted as it was, or converted and then lost | 2 |
| lost, and met the old bookmark | 8 |
| put back from its first night | 24 |

The old inventory has no paths, and this release accepts other lines than 0.1.0 did. Such a file at first counted as rewritten, and a tester who followed the advice, `--files replace`, had 381 examples saved of 300.
Aligning the two lists had seemed a guess. It is not: the inventory has a checksum of each line that was refused. Where they still do not align, the lines are parked, and `replace` is not advised.

## A kill in mid-leg

[Replays](replays.md) have since replaced the log of passes that was chosen here.
[Bug 147](bugs/147-passes-beyond-a-receipt-counted-twice.md)'s failed fix could not say which lines a dead leg had trained. The leg's rows are now committed first.

| Option | Result |
| --- | --- |
| Hand in an update of zeros for the stored passes | Nothing is trained twice. But an acknowledged update has no weight, and those examples never train the device's layers. Built in "Hand in the stored passes of a leg in which the device was killed", and taken out |
| Log each pass's gradient, and hand in the true update | Chosen. The update is the same, byte for byte. It writes 10 KB a pass with the small model, and 0.2 MB at 1B |
| Sync that log | Would cover power cuts too, for a sync in every pass. Not tried |
| Count a last pass whose reply never came, as one that the own layers skipped | Nothing is trained twice. It breaks the promise that a receipt counts only passes whose gradients the device has had. Built in the same commit, and taken out |
| Give a receipt for just the passes that it has had | Chosen. One pass is trained again, where the whole leg was. The ledger has only sums, so the device's word, bounded by them, gives the counts |

## A long queue

`benchmarks/data/long_queue.py`, with short examples and the small model's tokenizer, without sketches. Times are the processor's, on a loaded machine, and each row is one run.

| Examples | Peak memory | `add` | Reading | Placing | A leg's bookkeeping | Disk |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 queued | 40 MB | 0.06 s | 0.1 s | 0.01 s | 0.01 s | 0.2 MB |
| 1,000,000 queued | 46 MB | 41 s | 85 s | 87 s | 0.5 s | 149 MB |
| 1,000,000 in a file | 47 MB | | 96 s | 85 s | 0.5 s | 68 MB |

Those were the first figures. The worst gap was the start: a device tokenized every row before its first call, so one with a long queue missed the census, and then tokenized them all again to place them.

| Change, each measured apart, one run | Before | After |
| --- | --- | --- |
| Find unusable rows as they are loaded: a million queued, until the first call | 85 s | 2.4 s |
| Do not parse a file whose bytes are unchanged: 100,000 lines of banking77 | 2.4 s | 0.13 s |
| Fetch each token's row once for 256 sketches: placing those with SmolLM2-135M | 25 s | 17 s |
| Parse a line once in `add`, and check only fields that it has: a million of banking77 | 42 s | 29 s |

The last also speeds placing a little. The inbox takes that million in 26 s and 34 MB. `fleettune add` of 100 lines takes 0.27 s, nearly all of it imports.
Every waiting row is still tokenized and placed each night, and again whenever the clusters change: about three minutes a million, projected. Storing that would help only a device that is far behind.
At first SQLite chose the index of states, and sorted all the rest again for each window.
And a million queued took 65 MB, because two statements with `OR` each held every row's number. Mending one showed no gain until both were.

## Wrong guesses

The design expected about 550 lines in place of 1,500. About 2,000 came, with the inbox, retraining, retention and the converter, so the package is no shorter. What went is the thresholds.
A second reading found no unused function, and no repeated logic of four lines or more. It has 7,700 lines against 6,053, so only dropping a feature, such as followed files or the converter, would close that gap.
