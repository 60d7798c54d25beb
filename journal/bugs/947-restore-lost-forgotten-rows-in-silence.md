# 947. A restore lost forgotten rows in silence

**Found by.** A model testing the fixes to devices' examples.

**Showed.** A small queue had forgotten the rows of saved batches. A restore undid 2,000 examples, and 500 were neither trained nor reported.

**Cause.** 918's fix deleted rows for room, and only rows were counted.

**Fix.** The table `forgotten` counts them by queue and position. Those that a restore or rebase undoes are reported as erased, by `status` and `queue`, until their batch is added again. That covers rows that are forgotten for age too, which undoing 918's fix would not.

**Test.** `test_forgotten_examples_that_a_restore_undoes_are_reported_as_erased`.

**Cost.** One more table in format 4, and about 20 bytes for ever for each leg of each batch.
