# A list of lines in place of the bookmark

The bookmark had 1,536 bytes: a hash of each of 24 spans, and three lines of each. Whatever did not fit was guessed, by six modules that each knew one kind of rewrite. Bugs 1902, 1380, 1826, 1904, 1107, 1564, 1722 and 1029 were the guesses that could not be right.
Now a device stores every line's hash before it trains it, and one function, `judging.judge`, calls a line saved, unsure or new.

## Options

| Option | For | Against |
| --- | --- | --- |
| A larger bookmark | No new call | It goes with every update and into every snapshot: 52 MB at 40,000 devices already |
| Equal lines are always one example | No question | A scanner's honest repeats are most of its lines |
| Equal lines under a new path are always new, as before | No question | In a prototype's 100 histories for each habit, 41 and 63 trained a line twice, in silence |
| **A list in the store, and one question** | A wiped disk knows what the old one knew | Blobs for each device, and a default that waits |

## What was built

- A *reading* is what a file had on some night. A file that begins with it has its rows. The list is `examples.db` without the text, so the database is a cache of it.
- The list is appended to in pages of 64 KB. When the changes outgrow twice the last whole list, a whole one replaces them. A device has 16 MB at most.
- A leg names up to 223 ranges of the list. The ledger keeps the latest legs that the list does not yet tell of, and the device writes the list again before there are 16.
- The fields by which a file was read are in the list. A file is read by each earlier set too, so another `--field` changes no line's fate.
- Digests are not compressed, since the size would then show which lines are equal. Pages are padded to 256 bytes.

## Measured

60,000 lines over several nights, with one wipe and the whole list sent again after it, cost 1.31 MB. That is about 11 bytes for each line each time that it is sent. A tiny file costs about 130 bytes.

`benchmarks/data/real_histories.py` runs real devices through edits, wipes, old disks and kills in mid-round, and compares each one's position with what it was given. With seed 1, 12 devices had 5 nights: 679 lines, 14 wipes, 17 old disks and 16 kills, and no count was wrong.
With seed 0, 24 devices had 2 nights with 13 wipes and 11 kills, and none was wrong. That run then stopped, since the source was changed under it. Counts cannot show a doubled line beside a lost one, which the property test can.

`benchmarks/data/list_bytes.py` gives a device 3,000 lines a day for 150 nights, in a file for each day, of which it keeps 30.

| | Bytes for each new line | Of a scanner's night at 1B (190 KB an example) | On the test model (7 to 19 KB) |
| --- | --- | --- | --- |
| A usual night | 8.5 | 0.004% | 0.1% at most |
| The mean | 16 | 0.008% | 0.2% at most |
| The night of a whole list, about one in 40 | 366 | 0.2% | 2 to 5% |

The list took 2.2 MB of the store at most, and `examples.db` stopped growing at 25 MB. The shares are worked out from the scanner's measured bytes, and not from one run.

With seed 7, 24 real devices had 4 nights: 1,080 lines, 17 wipes, 16 old disks and 24 kills, and no count was wrong.

Of 510 fresh histories (seeds 5000 to 5059, and 7000 to 7024), 3 trained a line twice. Each was under `append`, where a file and its copy had both grown before either was read. Only the length of their common beginning could tell that from repeats, so the manual now says that `append` excludes it, and the benchmark counts it as `forked`.
Another 100 histories with edited feedback, and 160 of `test_histories.py`'s kind that mix rewrites, deletions, restores and old disks, found nothing.

`tests/ops/operator/test_lists_in_a_bucket.py` takes a list through a backup, a restore into a bucket, a wipe, a `rekey` and another wipe.

## Why `device/examples/` is not shorter

It has 5,931 lines, and the aim was 4,514. `duplicates` finds no logic twice in it. Each remaining case answers a scenario that has a test, so the aim can be met only by giving one up.

| Job | Lines |
| --- | --- |
| Reading files and tables, and `check` | 964 |
| Secrets and held-back examples | 873 |
| Judging lines | 946 |
| The list, and its merge into another disk | 651 |
| Batches, retention, retraining, restores and ε | 896 |
| A night's backlog, and its counts | 928 |
| The database, and earlier releases' formats | 673 |

The nearest candidates are `from_0_1.py`, `undone.py` and the conversions in `schema.py`, which go with the upgrades that they serve, and the views in `readings.py`, which would go if a change of `--field` asked once.

## What went wrong

- The aim was 1,000 fewer lines in `device/examples/`. Eight modules went, but the list's format, its merge into an old disk and the conversion of two earlier formats took their room. The prototype had no held-back rows, retraining, erasing, ε or `--field`.
- The first draft's `UPDATE … FROM` on a temporary table was quadratic, which only a profile showed.
- Carrying a broken line's mend over without asking was dropped. It was the cause of 1029, since a new day's file can have the same bytes.
- A row that a restore of another history had saved again left its heir reported as vanished. `test_histories.py` found that.
- The first fix for that struck the heir and kept the link to it, so a further restore struck both rows, and the line was lost with no report. The saved row now becomes the heir of the struck one.
- Four of the property test's 48 seeds failed on the commit that brought it, all after a change of `--field`. Files that begin alike share rows. Once one had given a row its copy under the new fields, the others found that row disowned, and trained it again.
  Fields that came back left a ring of copies, none of which counted. A row is now its line wherever its copies agree with the file.
- 480 further histories then found two more, both under `append`. In one, copies grew apart as the fields changed, and each got its own rows for their untrained beginning. That is mended.
  The other (seed 177) was first taken for a limit, and is [bug 2260](bugs/2260-a-copy-beside-a-longer-one-was-trained-twice.md).

## Tests

`tests/device/test_lines_at_random.py` knows each line's true identity, and checks that none is trained twice or wrongly called saved. `python -m benchmarks.data.histories FIRST COUNT` runs it on other seeds.
The cases of `test_moved_rewrites.py` and `test_files_changed_across_a_loss.py`, many of them expected failures, are now a product of rewrites, names and disks in `test_catching_up.py`.
In `test_histories.py`, mended files may now be unsure, since the device asks about them. Its check reads files and counts, and no longer one row for each line.

Three tests of `privacy.epsilon` expected a wiped disk to park every line. It now parks only a cut-off leg's, so they check that each other line is trained once.
The script of bug 783 now expects 16 lines to be held back, and counts vanished lines as reported. That of 791 expected a wipe to park files that are older than a bookmark's spans, and now reverses a file to make its lines unsure. `test_parked_lines_that_the_user_calls_new_are_trained_beside_a_file_that_cannot_be_read` has the parked ones.

## Not built

- Bug 212 needs a fingerprint's hashes in the list. That costs a blob for each fingerprint, and does not cover votes or a rebase.
- The rest of bug 921 needs the list to outlive a restore, which takes the list back too.
- An update whose receipt has keys from before a `rekey` was taken as saved only if its bookmark was the ledger's. Now its leg's number alone is compared.

## Not measured

A device has two to seven blobs for its list. The sweep lists every blob, so at 40,000 devices it lists 80,000 more. Nothing packs them. [That was measured later](updates-in-batches.md), and jammed the store until its chores were changed.

The lists were not measured at ten times the lines. A whole one has 500,000 digests at most, which is 4 MB, and the store refuses more than 16.
