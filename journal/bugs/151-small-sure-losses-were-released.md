# 151. A small loss was released however surely it was measured

**Showed.** Forty devices all measured a night to be 2% worse, and it was released. `fleettune evaluate` said nothing of a version that was worse by 0.04 on every example.

**Found by.** A developer at work on the gate.

**Cause.** The tolerance had been raised from 0.01 to allow for chance in a handful of examples, and applied to thousands too.

**Fix.** It is 1% again wherever the evidence can show so little, and grows with the standard error up to 3%. A night between that and a clear 3% is built on
and not released, so nothing is set aside for it. `evaluate` warns from 0.01.

**Test.** `test_a_small_loss_that_many_devices_show_is_not_released_and_sets_nothing_aside`, and `tests/ops/operator/test_small_parts.py`.

**Cost.** Near a plateau more nights wait for a better one. With made-up prose losses that vary by 1% from night to night, 8 of 100 nights of 20 devices and 3 of 30 of 200 were unmeasured, against 1 and 1.
Fleets of two, and label tasks, were unchanged.
