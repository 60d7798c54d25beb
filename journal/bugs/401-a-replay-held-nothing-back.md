# 401. A replay held nothing back

**Showed.** A replay saved 36 of a device's 38 lines. The device then said that it was done and had held back two, which still waited (seed 403, row D2).

**Found by.** [The promise check](../promise-check.md#the-rows-that-had-no-night).

**Cause.** A replay chose no rows to hold back, while the device's total still left them out.

**Fix.** A replay holds back what its leg would have. That fix made [405](405-a-replay-saved-an-untaught-example.md).

**Test.** `test_a_replay_of_a_whole_leg_holds_back_what_that_leg_would_have`.
