# 925. `retrain` after a restore taught twice

**Found by.** A model testing the operator's tools.

**Showed.** After a mid-round backup was restored and `retrain` repeated, a device taught 95 examples as lost ones, and again as retrained ones.

**Cause.** The order had the same name as in the lost history, so the device revived all the rows that it had added for it then.

**Fix.** Such a row waits only while the row that it was ordered for is saved, and in the order's legs.

**Test.** `test_an_order_that_is_repeated_after_a_restore_leaves_out_what_the_restore_undid`.

**Cost.** None beyond bug 924's.
