# One host for eight GPUs

The aim is 900,000 tokens a second on 20 cores, which is 22 µs a token for all servers. **That rate was not run, and the cost is not shown to be met: it projects to 20 to 29 µs.**
Every GPU here is a stand-in. Servers and devices shared four cores of a 2.1 GHz Xeon whose load was 45 to 100, where the optimizer takes over twice its time on [the earlier machine](feeding-the-engines.md).
So compare figures only within this entry ([raw](../benchmarks/results/passes/one-host.jsonl)).

## The problem

Split servers cost most. A token of the light plan moves 1.5 KB, a core here encrypts 2.1 GB/s and copies 7, so the cipher and three copies are 1.4 µs. They took 15 to 26.

In a profile of a whole night, grpcio's own threads had 28% of their time, its part on the event loop about a quarter, and the door's splice to it 8%. Nothing else had over 4%.
Each byte crossed two sockets, and each piece of a request woke two threads.

## The options

| | |
| --- | --- |
| Fewer, busier split servers | Four took 26 µs a token, and one took 18, but it was full at 57,000 a second. With the new server, two against one are 11.3 against 10.3. A GPU keeps four, which also mark evaluation sets side by side |
| Fewer acknowledgements in an upload | They are a slow link's [signs of life](company-networks.md), so they stay |
| The `h2` library as the server | Not built. It doubled [a device's cost for a call](libraries.md#a-devices-http2), and copies each frame several times |
| **TLS and HTTP/2 on the event loop, on the socket that the door hands over** (`b05f9000`) | Below. It is [the server that was once removed](answering-calls.md), on memory buffers, with its tests of floods and noise. Since then the splice has been added, and passes have become small |

Only split servers have it. A coordinator's work is mostly handshakes, which cost more in Python's `ssl`.
It is 650 lines of our own on a port that any device can reach. The door, the admission and the limits are the same code as before.

## What each change gained

`STAND_IN_OVERLAPS=1 STAND_IN_ISSUE_MS=26 STAND_IN_GB=104 python -m benchmarks.speed.host MODEL --light --examples 6 --clusters 2 --devices 240 --turnaround 0.3 --gpu-tflops 414 --front-ends 2 --seconds 12`.
Microseconds a token, three runs of each in turn. The optimizer does the same work in all, so it shows how slow the cores were.

| | Split servers | The GPU's engine | Head | Optimizer | Split servers over optimizer |
| --- | --- | --- | --- | --- | --- |
| Before | 16.7, 14.7, 17.6 | 7.3, 7.0, 7.8 | 0.4 | 14.7, 12.4, 14.1 | 1.19 |
| Our own server | 10.3, 11.0, 11.5 | 7.5, 7.6, 8.7 | 0.4 | 14.0, 13.8, 15.2 | **0.76** |
| ... and small costs (`3650feeb`) | 8.5, 9.8, 11.5 | 6.2, 7.0, 8.0 | 0.4 | 12.0, 13.8, 17.9 | **0.69** |

So the server saves 36%, and not the half that its commit says from one early pair of runs. The small costs save about a tenth more there and in the engine, which is near the noise. They were not measured apart.

A call alone, by `benchmarks.speed.answering`, in milliseconds and one run each. Pilots on cores have the same split servers, and passes like the second column.

| | An echo of 100 bytes | of 20 KB | of 350 KB | A handshake and a call | KB a connection |
| --- | --- | --- | --- | --- | --- |
| Before | 0.85 | 1.20 | 6.9 | **5.3** | 70 |
| After | **0.43** | **0.51** | **2.9** | 8.1 | **34** |

**A handshake costs more.** An idle connection is closed after 10 s, so a device that computes for longer than that between its passes gives back about what a pass saves. Replaying devices compute nothing, so these nights do not show it.

Whole nights, one run each, all audited: `replayed_night MODEL OUT --window 85 --gpu-tflops 414 --tasks 2 --devices 500 --aggregators 1 --processes 2 --slow 0 --silent 0`. These are of the body.

| | Tokens a second | A pass | A step | Split servers | Engine | Head | Optimizer | Store, aggregator, coordinator |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 40,000 | 291 | 66,000 | 27.6 | 9.3 | 1.0 | 14.4 | 8.1 |
| After | 50,000 | 392 | 93,000 | 17.4 | 7.9 | 1.1 | 12.2 | 10.5 |
| After, earlier, with half the GPU's memory | 67,000 | 537 | 124,000 | 13.4 | 8.6 | 0.9 | 7.3 | 7.3 |

The four cores were full, and late devices make their passes smaller. For each pass the split servers took 8.0 ms before, and 6.8 and 7.2 after, for passes a third and four fifths larger.
**At the most that these cores drove, 67,000 a second, all servers took 38 µs a token.** With eight stand-ins and no store, they drove 65,000 at 36 µs: 10.7, 12.0, 0.7 and 12.3.

## Projected to 900,000 a second

Steps then have a million tokens, and passes about 550.

| | µs a token | From |
| --- | --- | --- |
| Split servers | 10 to 17 | The first table, and the worse night |
| Eight engines | 7 to 8.6 | Each GPU's share of a step is then as in the best night. Each is 80 to 97% of a core |
| Head | 0.4 to 1.1 | Its one thread has 1.1 |
| Optimizer | 1.2 | 1.2 s a step with eight sums |
| Versions and the ledger | 0.6 | Half a core at any rate in these nights |
| Taking 40,000 updates | 0.6 | At most 130 ms each |
| **All** | **20 to 29** | 18 to 26 of these cores |

## What is left

- Split servers are seven times their roofline. The profile is flat: 43% is the interpreter, 20% copying, 16% the kernel and 9% the cipher. A pass is copied five times after it is decrypted, and only code in C would change much of that.
- An engine decodes each gradient to float32 and copies it three times, which is about a sixth of its time. The GPU could decode it, as it does activations. That waits for a GPU to try it on.
- Replaying devices send a request all at once. A real link delivers it a few packets at a time, and each wakes the server. That cost was not measured, under either server.
- No whole pilot on cores was timed.

## What stays

`slot_bytes` no longer reserves anything for a leg. It only parts the budget between uploads, legs and graphs, so removing it would remove a name.
The mean row stays under `exact` and `half`. It is the one way to train without the shortlist's noise, and the tests that hold a worker to PEFT's gradients within 0.1% need it.

## Wrong guesses

- That the server would halve the cost, as the profile promised. Its own work on the loop is two fifths of what is left.
- That the optimizer had become the limit. It costs the same for any step, so short nights overstate it ten times.
- A profiler that stops its process makes the worker take an engine for paused, and kill it. That spoilt the first baseline.
