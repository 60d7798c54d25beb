# 405. A replay saved an untaught example

**Showed.** A leg taught rows 0 to 5 and 7 to 12, and was to hold back row 6. Its replay took rows 0 to 11. So row 6 was acknowledged and never taught, and row 12 was taught twice (seed 619, rows U21 and U17).

**Found by.** [The promise check](../promise-check.md#the-rows-that-had-no-night).

**Cause.** A replay loads the rows that its leg was to hold back, and then works out afresh how many to hold, perhaps for another of the device's clusters. Any that are left over are replayed.

**Fix.** A replay holds back exactly what its leg was to.

**Test.** `test_a_replay_has_only_taught_examples_though_fewer_are_now_held_back`.
