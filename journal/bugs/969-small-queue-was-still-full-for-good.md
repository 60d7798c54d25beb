# 969. A small queue was still full for good

**Found by.** A model testing the fixes to devices' examples.

**Showed.** At 0.25 MB, with one over-long example in each day's batch, the fourth `add` was refused for ever. The same came later if each example was a batch of its own.

**Cause.** One skipped row kept all of its batch's rows. And each batch's name is kept for ever.

**Fix.** A batch's finished rows now go, and its skipped and unsure ones stay. A bookmark's span ends at a missing row. Skipped text is unsaved, so it still counts, until it is trained or `forget --all` erases it.

A queue that has nothing else to erase then keeps only hashes of its oldest batches: about 30 bytes each, however long the name. A batch that comes again is still known, and a restore still reports it.

No design can go on for ever. Dropping a batch would have it trained twice if it comes again (D9), and leaving it out of the count would pass the limit. The default limit holds about 35 million, projected, and the refusal names them. At 0.25 MB, with 300 batches a day, a day no longer fits from the ninth on.

**Test.** `tests/device/test_small_queue.py`, in which `test_a_small_queue_has_room_after_any_number_of_batches` is expected to fail.

**Cost.** As 918's, and a table in `examples.db`. What a restore wants of such a batch is shown without its name.
