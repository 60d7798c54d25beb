# 1663. `forget` dropped examples that waited for `retrain`, in silence

**Found by.** A model reading the queue.

**Showed.** An order's examples were neither trained nor counted as erased, though they are if `forget` comes before the order.

**Cause.** Their rows were dropped so that their text could be erased.

**Fix.** Once it is, they wait again, so the next reading reports them.

**Test.** `test_examples_that_forget_erases_as_they_wait_for_retraining_are_reported`.

**Cost.** None.
