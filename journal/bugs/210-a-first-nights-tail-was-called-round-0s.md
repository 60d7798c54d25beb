# 210. `status` called a first night's tail that of round 0

**Showed.** "Set aside, since the tail of round 0 did harm", in round 1.

**Found by.** A tester of the fixes for a night's tail.

**Cause.** A cluster's first stint has no round.

**Fix.** The words then name the round of its first verdict, or else the present one.

**Test.** `tests/coordinator/test_tails.py::test_a_first_nights_tail_is_set_aside_under_its_own_round`.

**Cost.** None.
