# 474. A device at its byte cap forgot the next opening after a failed call

**Showed.** Two devices with a cap of 1 MB slept through a round, and their logs did not say why.

**Found by.** The promise check, seed 903. The forgotten opening was then found by reading.

**Cause.** Only the rest after an answered `Hello` was cut short for the opening.

**Fix.** Every rest is, and a long one is logged.

**Test.** `test_a_device_that_waits_a_day_for_the_next_round_keeps_to_the_cap[has a schedule and goes away]`.

## A round that is opened by hand

It was argued that a device learns of a round only by spending bytes. That was wrong: a call that is held, with no pings, costs nothing while it waits.

| Option | Result |
| --- | --- |
| Close without a device that says it is asleep | Not built. It would wake to a closed round, and so train only every other night |
| Rest for at most half of the window | Not built. A call takes 5.7 KB, so at the default window that passes a cap under 2 MB, and at 15 minutes one under 33 MB |
| **Hold a call on the line of the last `Hello` (`Listen`)** | 528 bytes in all, for 70 s of silence. A device that was to rest for 59 minutes trained at once |

**Test.** `tests/device/test_listening.py`. **Cost.** One more call in the protocol, and up to 512 of each coordinator's 1,536 connections. A fleet with a schedule never makes it.

## A call or a line that fails

With no line, a device rested as before: after a failed call, a restart of its coordinator, or a router that forgets idle connections. In seed 1203 it started while no coordinator could reach the store, and then rested for 119 minutes.

| Option | Result |
| --- | --- |
| Close the round without it | Not built. A device that will wake in the window's last hour and one that will not have made the same calls until then, so this would cost the first its night, against promises F4 and F13 |
| Call again at once, and repay that by a longer rest later | Not built. After an outage of five tries, a cap of 1 MB would owe 20 hours, and a second failure would cost all of them |
| **Keep back 40 KB for calls after a failure, at 30 s, a minute, two and so on** | Under a cap of 1 MB, a device is heard within twice an outage's length and 30 s, for outages of up to half an hour. It was four hours. A day's outage stays within the cap |
| **Have the kernel probe the idle line, 16 times in a rest** | A forgotten line then fails, and is dialled again. The probes cost 1.7 KB, which the next rest repays. No test has a router that forgets |

A fixed 40 KB kept a device with a cap of 120 KB from ever fetching a release, so the spare is at most 4% of the cap.

**Tests.** `test_a_device_whose_idle_line_breaks_dials_again_and_trains_in_the_next_round` and `test_a_device_at_its_cap_calls_again_soon_after_an_outage`.
They replace the expected failure `test_a_round_does_not_wait_all_night_for_a_device_that_rests_at_its_byte_cap`, which asked for a round to close on silence. Its scenario now asserts that the round waits.

**Cost.** 4% of a cap of 1 MB, and 0.02% of one of 200 MB. **Left**, as a limit: an outage that outlasts the spare calls, and more than 512 listeners at one coordinator.
