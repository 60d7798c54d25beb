# 969. A small queue was still full for good (mended in part)

**Found by.** A model testing the fixes to devices' examples.

**Showed.** At 0.25 MB, with one over-long example in each day's batch, the fourth `add` was refused for ever. The same came later if each example was a batch of its own.

**Cause.** One skipped row kept all of its batch's rows. And each batch's name is kept for ever.

**Fix.** A batch's finished rows now go, and its skipped and unsure ones stay. A bookmark's span ends at a missing row. Skipped text is unsaved, so it still counts, until it is trained or `forget --all` erases it.

The names are still open. Dropping one would have a batch that comes again trained twice (D9), and leaving them out of the count would pass the limit (M25). The refusal now names them. The default limit holds about seven million.

**Test.** `tests/device/test_small_queue.py`, with a strict xfail for the names.

**Cost.** As 918's.
