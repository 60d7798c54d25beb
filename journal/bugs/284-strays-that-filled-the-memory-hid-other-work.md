# 284. Examples that fit no cluster, and filled a device's memory, hid its other work

**Mended** by [an identity for each example](../example-identity.md). Every waiting row is placed, and legs and held-back rows are chosen by cluster on disk. Test: `test_a_task_behind_more_examples_than_fit_in_memory_has_examples_held_back`. What follows is of release 0.1.0.

**Showed.** Behind 20,500 lines of work that no cluster did, a declared task's 200 a night were never trained.

**Found by.** A tester of the fix for [bug 262](262-many-short-examples-passed-the-memory-limit.md), which had brought that number down from over 100,000.

**Cause.** A device put such examples off only if it saw others behind them, and remembered only those in memory.

**Fix.** It puts them off whenever more are queued, a part at a time, and remembers all of them.

**Was open.** A task whose examples all lie beyond the part in memory has none held back that night, so it is judged on other devices' or earlier nights' examples. No fix was tried. `test_a_task_beyond_the_part_in_memory_has_examples_held_back` is an expected failure.
So is `test_nor_do_they_hide_a_task_that_was_put_off_with_them`: a task that is declared later is not seen while it lies beyond that part. A tester of this fix found that. Forgetting what was put off would mend it, but might put those examples in a second fingerprint, so it was not tried.

**Test.** `test_nor_do_more_of_them_than_fit_in_memory`.

**Cost.** One more reading for each part, once. SIGTERM at first waited for all of them, and now for one. With 100,000 such examples and `--memory-mb 110`, the last reading took 117 MB.
