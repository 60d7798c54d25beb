# Feeding the engines

The aim is 400,000 tokens a second from one machine of 32 cores to four GPUs, at 1B sizes. **That rate was not run.** CPU time was measured, with a
stand-in for each GPU, on 7 cores of a machine whose load was 40 to 130. Each figure is one run, and such crowding raises CPU time.

## The problem

Every tensor was unpickled and pickled again by the worker's head, and gradients crossed as float32. The head is one thread, and at that rate has 2.5 µs a token.
`benchmarks/speed/host.py`, in CPU µs a token ([raw](../benchmarks/results/passes/feeding.jsonl)):

| | Split servers | Head | GPUs' engines | Optimizer |
| --- | --- | --- | --- | --- |
| Before: eight bits, 3 servers, 2 GPUs | 29.4 | 9.5 | 14.0 | 8.2 |
| Before: the light plan | 16.5 | 4.5 | 8.3 | 4.5 |
| Trays, encoded gradients and joined messages | 14.8 | **0.7** | 9.3 | 4.4 |
| The same, with one busier server and one GPU | 8.1 | 0.5 | 8.0 | 4.5 |
| ... and whole products | 8.1 | 0.4 | **6.3** | 4.9 |
| Roofline | 1.1 | 0 | 2.8 | |

The light plan moves 2.0 KB a token. A core encrypted 3.0 GB/s and copied 13 GB/s, so a server's roofline is the cipher and three copies. An engine's is two copies, and 20 ms of
issuing for 8,192 positions. The third row's three changes were not measured apart.

## The options

Only the last was built.

| | Against it |
| --- | --- |
| A ring in shared memory for each process | Somebody must free what a dead reader held, and a paused one can wake to a place that has been used again |
| Places that are never used twice, as for the weights | Every page is zeroed and freed for every tensor |
| A file's descriptor sent with each tensor | The same, and the event loop cannot send one |
| A socket from each server to each engine | The head picks the engine, so a product would wait for its slowest server, which may be paused |
| **A tray: a file in memory for each pass, which its server owns** | Opening it costs 55 µs a tensor, so passes under 64 KB stay in the messages. That size is worked out from the head's 2 µs a KB |

A tray serves again only after the engine's last reply. Any other is closed, and an engine that comes late finds it gone. The kernel frees a dead server's.
In a small model's night of 41 devices, servers with 5 to 8 trays were killed four times and paused four times. The worker lived on, held no tray afterwards, and the audit found no breach.

One server feeds 60,000 to 120,000 tokens for each second of CPU, and an H200 could take 210,000, so a GPU now has four servers.

## A whole night

`benchmarks/speed/replayed_night.py` runs a real deployment at 1B sizes: three store nodes, a coordinator, an aggregator, 16 split servers, and four stand-ins of 500 TFLOP/s
for the engine that overlaps (26 ms of issuing, 380 GB for graphs). 540 devices replayed the light plan with 2 s to answer, in three clusters, beside two real ones.
Their tensors are recorded from a real device's half, with a blank prediction, so nothing is learnt.

**20.0 million tokens were acknowledged in 196 s: 102,000 a second**, on under six cores for servers and devices together. The audit found no breach of promises 1 to 4. It cannot check
the fifth outside an emulation ([raw](../benchmarks/results/passes/replayed-nights.jsonl)).

| | Measured µs a token | Projected cores at 400,000 a second |
| --- | --- | --- |
| 16 split servers | 18.2 | 7.3 |
| 4 GPUs' engines | 7.9 | 3.2 |
| Optimizer and versions | 4.1 | 1.7 |
| Store | 2.9 | 1.1 |
| Aggregator | 2.6 | 1.0 |
| Coordinator, with two downloads of the model | 1.8 | 0.7 |
| Head | 0.9 | 0.3 |
| All servers | 38.4 | **15.4** |
| Replaying devices | 15.1 | 6.0 |

The cores should suffice. The doubts are single interpreters: each engine would be 80% busy, and one aggregator 100%, so run two or three.

**Small passes cost twice as much.** Pacing gives full ones only to a cluster with a million examples, so these devices each declared 50,000, and the window ended the night.
With 256 each, passes had 3 examples, and the servers took 77 µs a token.

## The small model, beside 0.1.0

One pair of emulated nights, at once on the same crowded cores: 120 real devices with 50 examples, and three split cores. Nights of 320 devices were stopped unfinished after 130 s, on both
releases. **3,200 were not tried.**

| CPU seconds | Split servers, with any worker | All servers | Devices | The night, in seconds |
| --- | --- | --- | --- | --- |
| 0.1.0 | 38.9 | 95.3 | 34.5 | 39.5 |
| Now | 47.2 | 80.8 | 42.7 | 36.9 |

## Wrong guesses

- I expected the head to cost most. It was the only serial part, but the split servers cost over three times as much. Half of that is in the kernel, where waking threads leads.
  A busy server reads more at each waking, which is probably why one takes 8 µs and sixteen take 18. They are still 7 to 16 times their roofline.
- Frames of 64 KB, in place of 16, took an echo of 1.5 MB from 6.9 ms to 6.0. With larger reads or socket buffers as well it was 6.8 and 6.5. That is within the noise, so none was kept.
- Joining messages, and sparing each pass its two tasks, should have helped the small model. With 600 replaying devices the head took 0.8 ms a pass before and 0.9 after, steps included,
  in nights that differed in their rehearsals. Most of its time is in the event loop. Its split servers took 5 to 7 ms a pass, mostly in gRPC.
- Products were half their size. Passes were dealt once they exceeded a product, and that count was rounded up to two.
- 720 devices that joined at once, on crowded cores, outlasted the 30 s for which one tries. Replaying devices now join eight at a time in each process.
