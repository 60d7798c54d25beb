# 1021. Lines that `--skip-broken` left out were called saved

**Found by.** A model testing devices.

**Showed.** After a lost disk the batch was added again with the advised `--field`. Its 40 untrained lines were called saved.

**Cause.** The rows that keep such lines' places were not among a span's gaps.

**Fix.** They are now. A batch with another number of gaps is parked. Where the span has none, the lines were trained, and are marked so. A small queue that forgot such a batch also called all of it saved, and now parks it if it comes again.

**Test.** `tests/device/test_batches_again.py`.

**Cost.** That whole batch is parked, since a span does not say which its gaps are.
