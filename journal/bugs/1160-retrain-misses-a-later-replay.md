# 1160. `retrain` misses rows that a replay saved after the night was first ordered

**Showed.** A night is rolled back and ordered, and the rollback is undone. A device then replays a cut-off leg of that night. When the night is set aside and ordered again, the replayed examples are not trained, and nothing says so.

**Found by.** A model reading the device's code. A test of the device's queue showed it. It was not run on a deployment.

**Cause.** A device copied an order's rows only when it first heard of the order.

**Fix.** It adds to the order's queue each of the order's rows that has no copy there.

**Left.** If it has forgotten some of that queue's rows, it cannot tell which were copied, and adds none.

**Test.** `test_an_order_that_is_given_again_covers_the_rows_that_a_replay_has_saved_meanwhile`.

**Cost.** A query of the cluster's saved rows for each standing order, at each reading.
