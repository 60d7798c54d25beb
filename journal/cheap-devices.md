# Making a device cheap for its coordinator

**The problem.** A first check-in cost a coordinator 7 ms. With four times the devices on the same servers, check-ins rose sixfold. And [12,000 callers in one second](bugs/1447-twelve-thousand-callers-in-one-second-slow-a-night.md) slowed a night to a fraction.

**The result.** A flood no longer brings a coordinator down, and a large fleet that waits for its servers makes 33 to 60% of the connections that it did. **The aim of a third for a first check-in is missed:** it costs what it did.

All of this ran on four cores of a machine whose load was 35 to 95, which inflates CPU time. The old source is 48ebc51c.

## The roofline

A first check-in is a handshake, a `Hello` that records a folder's term, and a `CheckIn` that records a backlog. It takes 7.4 to 8.8 ms, and each store node 2.3 to 3.7.

| Of a flooded coordinator's samples | |
| --- | --- |
| gRPC's own threads, mostly the handshake | 40% |
| The kernel, the C library, the event loop and gRPC's Python layer, on the main thread | 18% |
| Python: the door, two calls, two records written and read back | 36% |
| Protocol buffers, the certificate, and the rest | 6% |

The handlers' own work is about a seventh. A later connection with its check-in costs about 6 ms, and a call on an open line about 2, by a fit to three stretches of `ten_times` on the old source.
**The handshake alone is more than a third**, so no tuning reaches the aim. This machine's OpenSSL is set to prefer P-384, which [about doubles that](around-the-step.md). That choice is the host's, and was left alone.
[A server without grpcio](answering-calls.md) has cheaper calls and dearer handshakes, and resuming a session keeps the key exchange. So the work went into making fewer connections, and wasting none.

## A flood

`python -m benchmarks.control_plane.overload 5000 --working 32 --limit-s 30` sets callers on one coordinator, which has one core, while 32 light devices train legs of one step.
The older light devices cost more than the coordinator that they called, so [their floods](flood-benchmark.md) mostly measured themselves.

| Callers in one second, for 30 s | Handshakes | Check-ins | The working devices' rate, of their calm one | The coordinator's peak, from 127 MB |
| --- | --- | --- | --- | --- |
| Before, with 8,000 | 5,177 | **0** | 15% | 407 MB |
| Four unanswered handshakes at most, with 8,000 (`8f553e47`) | 4,699 | 1,886 | 57% | 302 MB |
| Before, with 5,000: two runs | 4,933; 5,503 | **0; 0** | 53%; 50% | 375; 359 MB |
| **Now, with 5,000: three runs** | 4,098; 2,951; 2,922 | **4,056; 2,881; 2,883** | 77%; 61%; 68% | 150; 179; 149 MB |

The last two runs of each were made in turn, at a load of 80. On the old source the callers' one core was full too, with the handshakes that they wasted, which made the collapse worse than separate machines would.

**It was congestion collapse.** The door let 1,536 callers in at once, each call then took longer than the 8 s that a device waits, and each device began again with a new handshake.

| Option | What came of it |
| --- | --- |
| The aggregator's door, which takes four callers at a time while its loop is late | Not built. A count of the fleet makes a large coordinator late twice a minute, and four for each round trip is 20 a second on a mobile link |
| A bound on all who have yet to call | Not built. It counts their round trips too, so it is either slow for distant devices or long for near ones |
| A bound on handshakes that the server has yet to answer | The second row. The wrong guess was that the event loop would pace the rest. gRPC takes one new call in each few turns of the loop, so the queue only moved there |
| **A bound of 16 on callers that wait for the server**: for its answer, or for it to take their first call | No distance enters it. A caller that never calls counts for half a second, so one who knows the knock can slow admission to about 32 a second, in turns with other addresses |

**With 12,000 in one second,** all were heard in 120 s, with exactly 12,000 handshakes and 102,000 dials. The coordinator peaked at 200 MB. The working devices kept 70% of their rate meanwhile, so the flood cost the night 36 s.
That is under a tenth of any night of over six minutes. **The rate during a flood is still under 90%.** These devices call for each step, and shared two cores with the store nodes that wrote the flood's records, so real ones should lose less.

With no working devices, 3,000 callers within 1.5 s, which is 15 times what the coordinator can take, were heard at 131 a second and 7.6 ms each. Within 15 s they cost 8.8 ms each. The most seen in any run was 135 a second, and the least 95, as the machine's load changed. One run each.

## Waiting devices

`python -m benchmarks.control_plane.waiting` runs the coordinator's queue and waits in simulated time, for devices with about 3,000 examples in seven legs. One seed.

| Devices, slots, examples a second | Connections a device, before | Stretching waits from 5,000 devices | **Also: back within a quarter of the work that is left** | The night, in the same order |
| --- | --- | --- | --- | --- |
| 40,000, 4,000, 10,000 | 99.5 | 25.6 | **32.5** | 12,207, 12,363 and 12,207 s |
| 100,000, 10,000, 25,000 | 49.9 | 23.3 | **29.9** | 12,181, 12,465 and 12,177 s |
| 100,000, 36,000, 66,000 | 24.4 | 23.5 | Not run | 7,789 s |
| 100,000, 10,000, 15,000, which cannot finish | 83.0 | 19.8 | Not run | 69% is trained |

Devices were meant to come back twice as fast as legs start, but no wait passed 240 s until the fleet had 40,000. On a real model legs are few, so that was fourteen calls for each.
Longer waits alone made the night 1 to 2% longer, since the last devices were away as the servers emptied. That much of a GPU is dearer than seven handshakes, so waits shorten again as the work runs out.
The floor is eight connections, if waiting devices were called back. That needs a line to each, or a list that outlasts a coordinator, and was not built.

## Smaller changes

| Change | Its gain |
| --- | --- |
| A device's last check-in, its offer to rehearse and its offer to vote share one line | Two handshakes a night, by count |
| Those who wait for a roll call repeat at 500 a second in all | Not measured alone. At the opening of 20,000 on the old source, first calls fell to 30 a second while earlier callers made 300 |
| One watch for each cluster's reserve, in place of twenty looks a second for each device | Those looks were over half of a coordinator's Python late in a pilot of 100 devices. That is also why a longer night cost more. The gain was not measured |
| An index of serials, and no search for wiped devices before the first round | Each join walked the whole fleet, and with `--name` in every reader of the ledger. Not measured |
| The scheduler rests by its processor time, and not by the wall's | Not measured. A starved coordinator rested 30 times as long as it had been kept waiting |

## What a fleet needs

A coordinator hears 135 first check-ins a second, so one for every 15,000 devices hears them all within two minutes. A leg costs about 30 ms, with the calls of those who wait, and Kestrel's night 0.2 s for each device.
Without `opens_at`, idle devices add up to 200 connections a second, which is another core.

| One view of the ledger, with 100,000 made-up devices in mid-night. One run | |
| --- | --- |
| Its memory; its snapshot | 333 MB; 113 MB |
| Decoding the snapshot | 0.9 s |
| Applying the 100,000 records that may follow one, without reading them from the store | 2.8 s |
| A count of the fleet | 1.4 s |

## Left

- **Records are still written one at a time**, and every coordinator and aggregator reads each.
- **Strays still poll every 10 s** at 100,000 devices, until a first night's census has ended.
- **A join with a depot's token and no `--name`** still walks the fleet once there has been a round.
- **The count of the fleet stops the event loop for 1.4 s** at 100,000 devices, and is up to 70 s old. A coordinator that is silent for 4 s is taken for dead, so slow machines have little slack, and the leader least as it closes a round.
