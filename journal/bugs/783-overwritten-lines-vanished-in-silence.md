# 783. Overwritten lines vanished in silence

**Found by.** A model testing devices.

**Showed.** Under `--files replace`, 380 lines that a paused device had not trained were overwritten, and nothing reported them.

**Cause.** Every count left out the rows of files that had gone.

**Fix.** Each reading lists the untrained rows of such files (`device/examples/vanishing.py`), less those that live on in a copy, a mended file or a rewritten one. The log and `status` report them until an update has been acknowledged, and `fleettune queue` for as long as the rows are remembered. They cannot be trained, since the device keeps no copy of a followed file.

**Test.** `tests/device/test_vanished_and_dropped.py`. Every history in `test_histories.py` now checks that each line seen is in the ledger, in a file, or counted as vanished.

**Cost.** A field in `LineCounts`, a table in `examples.db`, and a few passes over the rows at each reading while any are listed.
