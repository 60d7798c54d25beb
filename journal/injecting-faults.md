# Faults from outside the product, without root

**The problem.** A fault test is worth little if the code under test knows of it. And the emulator has to run for anyone,
so firewalls, cgroups, mounts and the system's clock are out.

| fault | what we do | what we turned down |
| --- | --- | --- |
| Partition | TCP relays on the victim's own machine, in front of it and on every connection that it dials | Blocking inside the process: cheaper, but it cannot reach the NATS server, and would have to follow every change in how we use sockets |
| Crash at a named point | A wrapper around four methods (`propose`, `put`, `delete`, `add`) makes the server send itself SIGSTOP | Failpoints in the product's code |
| Full disk | `RLIMIT_FSIZE` of zero, set from outside | A small file system, which needs root |
| Skewed store | Nothing: it is refused with a reason | Shifting the times as readers see them, which would test our shim |

Stopping at a point, and not exiting there, was the useful idea. The machine sees the frozen process and then does any of
the usual things to it. So "pause the owner just before it publishes, until a standby has taken over" needs no code of its own.

Relays cost CPU: with all 14 servers relayed the emulator itself took 4.6% of a night's CPU, and in a night with none 1.3%. So a role is relayed only if the workload cuts off one of its servers.

## When is a fault due?

The ledger knows only what has been acknowledged, which lags by a cycle, and does not know the night's total until every
device has called. So the link's wrapper counts examples as they go through a step, and each device counts its own lines
beforehand.

## Counting CPU

`/proc` counts in ticks of 10 ms, a tenth of a small device's night, and a killed NATS server is reaped by init, so
nobody of ours gets its usage. We read each process's CPU clock four times a second, and once more before we kill it.
A device that exited when it was done lost its last quarter second this way, so devices now stay until the night is over.

## Promise 5

Writing all that devices send would take about a terabyte for the full night. Each device passes its requests over a
local socket to one process, which searches them and keeps only the counts and the hits. Searching inside the device would
have saved a copy, but would put the canaries in its memory and the search in its CPU time.

## Random faults

Forty faults from seed 1, over two nights of 80 devices: all fired, every device was merged in full, and the audit found no
breach in 523 acknowledgements. The store takes them one at a time, and only when all three nodes are level again: two
emptied disks at once are more than three replicas can survive. Both full disks made the store node's process end,
with no trace, since its log could not be written either. The supervisor restarted it.

## A surprise

Writing the report took 90 s after a 27 s run, and under a second on a quiet machine. One eigendecomposition had started a BLAS
thread for each core, and they spun against each other on cores that were in use. The command now runs with one.
