# Three parts that are written by hand

A device's HTTP/2, the console's charts and the supervisor all have well-kept libraries. `python -m benchmarks.speed.libraries` runs each
beside its alternatives, in turn and in fresh processes, on a busy machine. Each figure is the median of three runs
([raw](../benchmarks/results/libraries.jsonl)). All three stay, for the reasons below, and each section says what would change that.

## A device's HTTP/2

`h2` has [since replaced our framing](company-networks.md).

2,000 calls to a real gRPC server. 30 KB each way is a step of the test model. Memory is what the client adds to a process's own.

| | CPU for 100 bytes | for 30 KB | Memory | Threads | Our lines |
| --- | --- | --- | --- | --- | --- |
| **Our framing, with `hpack`** | 0.13 ms | 0.18 ms | 1.2 MB | 1 | 194 |
| `h2` (`895cda3`) | 0.29 ms | 0.37 ms | 3.5 MB | 1 | 121 |
| grpcio | 0.38 ms | 0.37 ms | 6.4 MB | 19 | none |
| httpx | 0.75 ms | 0.91 ms | 14.3 MB | 1 | a few |

grpcio is the one that would remove our code, and its threads [ran a machine out of process ids](transport.md) at 750 devices.
httpx would double an emulated device's 15 MB, and costs five times as much for a call. `h2` is the close
call. It is only a state machine, so it saves 73 lines, and it doubles the cost of a call: with it, calls were
[23% of a device's time and not 11%](around-the-step.md). That matters because thousands of emulated devices share their cores with
the servers that are being measured. On a real model, where a step takes seconds, it does not, and if the emulator ever stops
being the way that fleets are measured, `h2` is the better choice. Header compression, the hard part to get right, is a library's already.

## Charts

One chart of three lines of 150 points, as SVG. The dashboard draws three of them and a map, up to once a second.

| | CPU for a chart | Size | Memory | Installed |
| --- | --- | --- | --- | --- |
| **Coordinates in Python, and a Jinja macro** | 1.7 ms | 6 kB | 2 MB | |
| pygal | 11 ms | 29 kB | 3 MB | LGPL |
| matplotlib | 35 ms | 12 kB | 29 MB | 100 MB, with fontTools, Pillow and kiwisolver |

matplotlib would take a tenth of a core for as long as a dashboard is open, and writes fixed colours, which cannot follow the
reader's dark mode. pygal is cheap enough, but its charts are four times the size. Either would replace only the
ticks, the scaling and the macro, about 60 lines, and would need its own to be configured. With a third kind of chart, take a library.

## The supervisor

| | Restarts a killed server in | After the supervisor is killed, the server |
| --- | --- | --- |
| **Ours** (163 lines) | 0.25 s | ends |
| supervisord | 1.03 s | goes on running |
| circus, looking every 0.1 s | 0.09 s | goes on running |

The last column decides. An orphan keeps its ports and a store node's disk, so the next start fails, and an emulation leaves its
servers behind. A wrapper around each server could mend that, but the wrapper is most of `children.py`. The rest of ours is what
they would have to be told through a generated file and a control socket: drain the roles in order, stop at a mistake in the cluster
file and show its message, and keep a server down until the emulator says. In production the well-kept supervisor is used: systemd
runs `fleettune up` ([the unit](../deploy/fleettune.service)).

## A wrong guess

I expected memory to rule out `h2`. It adds 2.3 MB, of which much would be shared among devices that are forked from one process.
