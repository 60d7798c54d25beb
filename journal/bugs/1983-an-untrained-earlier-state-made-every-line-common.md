# 1983. An untrained earlier state made every line of a file common

**Found by.** A model testing the fix of bug 1900.

**Showed.** A dated export was read and not trained, then trimmed and saved, then trimmed and extended by 40 lines. 192 were acknowledged for it.

**Cause.** The first state's untrained rows counted as other equals, though they live on in the second.

**Fix.** Untrained rows of a file that has a later state do not count.

**Test.** `test_a_line_is_not_taken_for_a_common_one_because_an_untrained_earlier_state_has_it`.

**Cost.** None.
