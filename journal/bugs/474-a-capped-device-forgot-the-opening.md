# 474. A device at its byte cap forgot the next opening after a failed call

**Showed.** Two devices with a cap of 1 MB slept through a round, and their logs did not say why.

**Found by.** The promise check, seed 903. The forgotten opening was then found by reading.

**Cause.** Only the rest after an answered `Hello` was cut short for the opening.

**Fix.** Every rest is, and a long one is logged. A round that is opened by hand can still be missed, as can one whose first call fails.

**Test.** `test_a_device_that_waits_a_day_for_the_next_round_keeps_to_the_cap[has a schedule and goes away]`.

**Why the rest is a limit.** Devices only dial out, so one learns of a round only by spending bytes. An opening that it has not heard of looks like none, and calling as if the cap were renewed would break the cap whenever it was not.

Nor can the round stop waiting. A device that will wake in the window's last hour and one that will not have made the same calls until then, so closing early would cost the first its night, against promises F4 and F13.
