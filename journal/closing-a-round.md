# Closing a round: stop guessing why devices are silent

**The problem.** A two-minute cut of 17% of the fleet, as when one mobile carrier fails, closed a round with 3 h 49 min of its
window left. [The rule of the time](outages-and-clocks.md) took silence for the night's end unless it covered a fifth of the
fleet, most of a depot, or most of the last eight devices heard. Each of those had been added for one failure that was seen,
and a carrier is none of them.

| Option | |
| --- | --- |
| Lower the fifth, or group by carrier too | The next cut has another shape. From a server, a device that is switched off and one that is cut off look the same. |
| Wait longer in silence | Any constant is shorter than some outage. |
| **Never close on silence** | Chosen. A round closes when all are done, as its window ends, or when told. |

The two errors are not alike. A round that closes too soon loses a night's work for good. One that stays open costs some idle
hours, in a window that was set aside for it anyway, and `fleettune close` ends it. An operator who knows that 2% of the fleet is
always in a drawer says so, with `close_at_share`. The price is that by default one absent device holds the release back until
the window's end, so `open --wait` and `status` name whom they wait for.

This removed `outage.py`, `grace_s`, three fields of the ledger's round, and the promise that a coordinator's heartbeat carried
of when its devices would be back.

## The window holds the release too

Rented split servers go at the window's end, and measuring needs them. So a round closes a tenth of its window early, or five
minutes if that is less. Five minutes is a judgement, not a measurement. The 15 minutes of `measure_s` would have taken a quarter
of a one-hour window.

## The emulator is the operator who knows

It silenced the devices, so it may close for them. I first meant each machine to send the names of its silenced devices, for the
controller to compare with the ledger. One bit a machine is enough: "each of mine has been told that it is finished, or is away
for the rest of the night". A device that is silent for less than the window is waited for. When the store has been down, every
other machine looks lost, so the controller writes a record and listens for ten seconds more before it believes that.

## The census

Closing needs a count of the fleet, which reads every device. Looking for an outage was most of its cost.

| Processor time for one census, on a busy machine | 40,000 devices | 400,000 |
| --- | --- | --- |
| Before: in mid-night, and at its end | 63 ms, 85 ms | 0.73 s, 1.11 s |
| Now | 21 ms, 47 ms | 0.15 s, 0.36 s |

A coordinator gives it a fiftieth of one core, where it gave a twentieth. So the last device's round closes up to 2 s late at
40,000 devices, and up to 18 s late at 400,000. Counters in the ledger's state would be exact and free, but every rule that
touches a device would have to keep them right.
