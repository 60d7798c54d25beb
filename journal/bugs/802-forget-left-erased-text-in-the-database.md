# 802. `forget` left erased text in the database

**Found by.** A model testing against SQLite's documentation.

**Showed.** After `forget`, some saved examples could be read in `examples.db`, if unsaved ones lay among them.

**Cause.** `secure_delete` clears a cell where it lies, and not the copy that an earlier rebalancing left in a live page.

**Fix.** `forget` ends with `VACUUM`. If there is no room for that, it says that traces may be left, and fails.

**Test.** `test_forgetting_leaves_no_trace_of_saved_examples_that_lay_among_unsaved_ones`.

**Cost.** It rewrites what is left of the queue, and needs room for that twice. Text that expires after 14 rounds is not followed by a rewrite.
