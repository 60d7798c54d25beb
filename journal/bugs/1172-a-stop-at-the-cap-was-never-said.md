# 1172. A restarted application never said that it had stopped at its cap

**Found by** a model testing the fix of 583.

**How it showed.** It reached the cap while the coordinator was down, and was restarted. The round waited for it.

**Cause.** The note to sit the round out was made before the stop was acknowledged.

**Fix.** It is made after.

**Test.** `test_a_device_sits_out_a_round_at_its_cap_only_once_a_coordinator_has_heard_so`.

**Cost.** None.
