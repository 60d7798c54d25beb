# 912. `fetch` gave version 0 for a task that has a release

**Showed.** Of eleven named tasks fetched in a row, the last two got the adapter that does nothing.

**Found by.** A model testing devices.

**Cause.** Each needed a new number. The coordinator's limiter refused in silence, which the device took for the end of the matter.

**Fix.** `fetch` asks again until it has a number. A running device does so at its next call.

**Test.** `test_a_fetch_waits_for_a_new_number_that_is_refused_at_first` in `tests/device/test_adapter.py`.

**Cost.** Such a fetch takes up to about 20 s.
