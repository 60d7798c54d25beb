# 117. After a loss, or on a clone, the last few lines of a span were trained again

**Mended for the queue** by [an identity for each example](../example-identity.md). Each writer has a queue of its own, so clones share only rows that are the same examples. Of a followed file that two clones append to, the shared untrained lines are parked. Test: `tests/device/test_histories.py`. What follows is of release 0.1.0.

**Showed.** Two clones appended to a file that had three untrained lines, and both trained those: a third of generated histories.
So did a wiped device whose file had lost all but a few trained lines. Both reported examples as missing.

**Found by.** A search of the device and the model's readers.

**Cause.** A span's ends were known by four lines each, so fewer were not recognised.

**Fix.** One line is enough, unless it is itself repeated, or over one in 100 of the device's lines is. There one proves nothing, and four are still
needed. At first a single repeat anywhere had that effect, as a review of this entry found.

**No fix.** On a device whose lines often repeat, up to three such lines can still be trained again, and are reported as missing: they
cannot be told from honest repeats, and to doubt them would leave out a span's length of new lines each time. An `"id"` on each line rules that out.

**Test.** `tests/device/test_bookmark.py`, and the case `all but one erased` of `test_inventory.py`, which had expected the line
to be trained again. `test_a_few_lines_that_two_clones_have_are_trained_once_on_a_device_whose_lines_repeat` is expected to fail with many repeats.

**Cost.** Those lines are unsure, and on a clone so are as many of its own as the other trained with them.
