# 153. Early in a round, the forecast foretold a shortfall that did not come

**Showed.** "8,592 examples short", 55 s before the round was done.

**Found by.** A search of the device and the model's readers.

**Cause.** The pace counts merged updates, and most devices were still in their first legs.

**Fix.** No shortfall is foretold while the usual leg under way has lasted over half of the round. This was shown on a scripted
ledger; the night that first showed it was not run again.

**Test.** `tests/ops/console/test_status.py::test_no_shortfall_is_forecast_from_the_first_leg_to_end`.

**Cost.** A true shortfall is told a leg later.
