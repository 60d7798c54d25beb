# Examples by their content

This is the design of release 0.1.0, which has its code and its benchmark. [An identity for each example](example-identity.md) replaced it.

## The problem

The ledger kept a position for each file's name. So a wiped device that wrote 200 new examples under an old name trained
none of them, and reported all 200 as saved. A log rotation trained the old lines twice and the new ones never. An
application that deletes what is saved would have lost them. The table of names also grew by one a day for ever.

Three things pull against each other. A device that has lost its notes must learn from the ledger what it has trained. The
ledger may keep only a few hundred bytes for it. And no server may be able to confirm a guess at an example's text.

## What the ledger keeps

| Option | Why not |
| --- | --- |
| A position for each file, named by a hash of its first line | Fails on erased lines and on a shared first line, and still grows. |
| A digest of every example, in blobs | 3,000 a day at 6 bytes for 40,000 devices is 720 MB a night (projected). |
| Set reconciliation, such as an invertible Bloom filter | Its size follows the difference, which is a day's thousands of examples. |
| A time up to which files are trained | Devices' clocks are wrong, and a copy resets a file's time. |
| **One position for the device's life, and an encrypted bookmark** | Chosen: 45 bytes for one file, 241 for 30 or 365. |

Only the last was built. The position alone keeps promise 1 in the rules, as before. Each new line is given in advance
the position at which it will be trained, so an acknowledgement appends one number to the device's file, and a restored
backup is undone by lowering it. A leg may now span files.

The first sketch of the bookmark described each file. That cannot tell an old disk's new lines from those that were trained
in between, so it describes each of the latest nights' spans instead, even those whose file has gone.

A hash cannot keep promise 5: whatever a wiped device can test with its data, a server can test with a guess. So the
device needs a secret that outlives its disk. Only the operator can hand it one, in the token.

## Telling a repeat from the same line

Short labelled examples repeat. Each row is ten nights of 3,000 new examples in one file that is replaced daily, and
counts those that were never trained (measured, `benchmarks/data/file_histories.py`):

| Kinds of example | A set of digests | A multiset | Ours |
| --- | --- | --- | --- |
| 10 | 29,990 | 26,759 | 0 |
| 1,000 | 29,000 | 24,105 | 0 |
| 100,000 | 4,016 | 3,547 | 0 |
| 1,000,000 | 440 | 396 | 0 |
| 10,000,000 | 35 | 30 | 0 |
| 100,000,000 | 3 | 3 | 3, all reported as unsure |

So a match is believed only when chance explains it badly: a whole file, a run of lines, or more scattered matches than
the device's own rate of repeats predicts. The price is the other error. A file full of repeats that is also shuffled is
trained again, and is counted as `repeated`.

A second file that copies a trained one could be a backup or the same work again. It is left out and reported, since that
can be undone and training cannot. The emulator gives each line its night as an `id`, because a workload says that a night's
examples are new, and generators that sample from one pool make them look like a sorted copy.

## What the property test found

It plays random appends, rotations, erasures, shuffles, wipes, old disks, clones and restores. Both faults passed the 300
histories of the first run.

- Unsure lines were counted as accounted for. So a line just outside a damaged span was trained twice with no report.
- A line that was wrongly doubted as a copy stayed among the gone lines too. The twin raised the estimate of repeats, and
  a later true match was put down to chance.

After those, 12,000 histories of files passed. A run with lost disks stopped at the test's own mistake: a line that is
unsure stays so, and reported, when a restore undoes it.

## What it costs, and what is left

| Days of files kept | Reading, each night | Bookmark, each leg | On disk | Peak, with 65 MB at the start |
| --- | --- | --- | --- | --- |
| 2 | 0.1 s | 1 ms | 0.1 MB | 65 MB |
| 30 | 0.9 s | 4 ms | 1.2 MB | 69 MB |
| 365 | 11 s | 50 ms | 14 MB | 144 MB |

That is one server core. Every file is read every night, because trusting a size is what skipped examples before.

A device that loses its state and all its files together may find its next file unsure, by the Bloom filter's error: in 0, 1, 18 and
176 of 500 tries with 7, 30, 100 and 365 old files. Lines that are rewritten past recognition while the state is also lost are
trained twice, and the report says only how many saved examples were not found. Clones are not told apart from an old disk.
