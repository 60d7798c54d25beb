# What an emulated device costs, and how it is held to its memory

**The problem.** 40,000 real device processes have to fit on machines of 32 GB, a thousand or more to each, and each has
to be held to a cap by the operating system, without root. A fresh Python process with numpy, the tokenizer and gRPC is
89 MB resident before it has done anything.

## Memory

One parent loads everything, runs a fingerprint and a step so that every lazy import and buffer exists, freezes the
garbage collector and forks. With 300 devices in mid-night, private memory was 7.2 MB at least, 10.1 at the median, 11.7
on average and 26.8 at most (a large plan in training). Page tables add 0.3 MB. So 1,000 devices should take 12 GB.

`RLIMIT_DATA` counts private writable mappings, touched or not. While devices used grpcio, that made three things matter:

- Thread stacks: 18 threads at the usual 8 MB would be 144 MB of slack around an allowance of about 10. They get 256 KB.
- malloc's arenas, one for each thread: `MALLOC_ARENA_MAX=1`.
- gRPC's share depends on the machine's cores, so it is not a constant: a child of the parent dials once and reports it.

The embedding and the first layer are loaded in the parent after the fixed cost is measured. All devices share them, but
they come out of each one's allowance, as they would on a real device.

The cap is not tight for a scanner: 8 MB for buffers is of the same order as its allowance on the small model. Our first
test expected a tablet that never dialled to end at 1.2 times its allowance, and it did not; a box does. We kept the slack,
because a device that ends by mistake spoils a run, and at 1B parameters it is under 2% of the allowance.

A second reader found the test weaker for that move: a scanner could take between 1.2 and 1.3 times its 29 MB unnoticed.
The slack had been for grpcio, which devices no longer use, so it is now 2 MB. Every kind now goes on at 1.0 times its
allowance and ends at 1.1, and the test covers all three. No device ended in five nights under the new cap; the closest,
on the numpy kernels with exact tensors, was sampled 12 MB below it. The scanner's case still failed at first, at 1.7
times: the test had started the parent without the emulator's limit of one BLAS thread, and the threads' stacks counted
as fixed cost. It now starts it as the emulator does.

## One process for all nights, or one a night

Forking afresh each night would be simpler. But a device's first steps copy the pages that it touches and start gRPC, and
with 3,200 devices the first check-ins took half a minute of eight shared cores. That is not a cost of training, so
devices live through all the nights. They wait on eventfds, which cost nothing, and report in a shared table.

## Threads: the limit that we met first

gRPC starts one thread for each core of the machine, up to 16, whatever the process's affinity, and has no setting for it.
A connected device had 19 threads here; one that has hung up has 1. At 3,200 devices that is 60,000 process ids, and a
common `pid_max` is 32,768.

| option | result |
| --- | --- |
| Preload a library that tells gRPC that there is one core | 7 threads; a connection 7 ms of CPU instead of 10; a call no cheaper. Needs a compiler at run time, and 3,200 x 7 is still near the limit. Not kept |
| Devices take turns, by an eventfd semaphore | 1,000 processes runnable at once: a write to an eventfd wakes every reader |
| Devices take turns, by bytes in a pipe | A pipe wakes one. 3,200 devices finished a night with a clean audit (a20052a) |
| A gRPC client with no threads | Kept (895cda3). It removed the turns, the small stacks and the measuring child |

Taking turns was unfaithful: it thinned the flood, and delayed the first clustering, which waits for many fingerprints.
That run also showed what waiting costs. With 8 examples each, on crowded cores, 3,200 devices took 2.08 ms of CPU a token
and 320 took 1.13. Split servers' share rose little (0.58 against 0.47); the rest went into check-ins that got no seat, each
with a new connection.

## Slowness

A turn is stretched by its CPU time, not its wall time. Wall time would also multiply the device's deliberate waits and
the crowding of the emulating machine, so a busier machine would emulate a slower fleet.

## Clock skew: a wrong guess

We first replaced `time.time` for the whole process. The skewed device never made a call: gRPC's Python layer takes its
deadline from `time.time`, and its C core compares that with the true clock. A real skew moves both. We put the clock
right for the length of each call, until the threadless client made that needless.

## The emulator in detail

A device's writable memory is limited by `RLIMIT_DATA`, to the sum of:

- the runtime's fixed cost: Python, numpy and the tokenizer as measured at the start, 2 MB for buffers, and room
  for the night's examples;
- its allowance, which is all that the planner is told of: `memory_mb`, scaled so that 1,024 MB is a quarter more than
  the model's smallest plan needs.

So scanners, tablets and boxes get different plans on a model of any size. A device that exceeds its cap ends for good,
and is listed under `ended` in `emulation.json`.

A device costs about 10 MB of private memory, since the rest is shared with the parent that forked it. It has one thread.

CPU time runs from a round's opening until it has closed and has its last versions. It includes the NATS servers and
processes that were killed. Workers and engines count under `split`. The emulator's own, relays and the search included, is given apart.

After the last night, late devices get their answers, and one more round is opened and closed to merge what was carried.

The round is kept open for a device whose `join_s` is inside the window. The emulator closes a round once only those are left that it has silenced for the night, that hold an update back, or whose process or machine is gone.
