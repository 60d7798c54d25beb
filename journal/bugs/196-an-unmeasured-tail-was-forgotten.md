# 196. A tail that nobody measured was forgotten, and the next round released it

**Showed.** A thief spoilt a first night's tail after the honest devices had been switched off. The night was `unmeasured`. The next round released the same version, since it was better than the base model, and every device got 0 of 32 right.

**Found by.** A tester of the fix for [bug 145](145-made-up-labels-spoil-a-tail.md).

**Cause.** Any verdict, and a round's opening, dropped the version from before the tail. The unmeasured night's examples were carried to the next verdict, and its tail was not.

**Fix.** Until a cluster's first release, a tail that too few measured is kept, and judged on those same examples. Later steps do not end it, or the thief would bring one more line. Nor does a restore.
After a first release, the comparison with that release keeps the harm from devices, by a hold.

**Test.** `test_a_tail_that_too_few_measured_is_judged_before_the_first_release`.

**Cost.** If such a tail is cut off, all that was trained after it is set aside too. A verdict has one more field.
