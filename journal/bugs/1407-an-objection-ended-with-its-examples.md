# 1407. An objection ended once its device had lost the examples

**Showed.** Two objectors ran `forget`, and voted on newer examples. The ruinous night was released.

**Found by.** A model testing the fix of 1351.

**Cause.** Any vote ended it.

**Fix.** Only one with examples from the night of the objection, or before, does.

**Test.** `test_a_night_that_ruins_two_devices_of_ten_is_not_released_though_they_then_fall_silent`.

**Cost.** None.
