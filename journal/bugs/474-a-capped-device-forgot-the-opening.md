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

**Left.** With no line, a device rests as before: after a failed call, a restart of its coordinator, or a router that forgets idle connections. To dial again would pass the cap whenever no round had opened.
That is what seed 1203 shows: the device started while no coordinator could reach the store, and then rested for 119 minutes. So this fix would not have saved that run.

Nor can the round stop waiting. A device that will wake in the window's last hour and one that will not have made the same calls until then, so closing early would cost the first its night, against promises F4 and F13.
`test_a_round_does_not_wait_all_night_for_a_device_that_rests_at_its_byte_cap` is expected to fail.
