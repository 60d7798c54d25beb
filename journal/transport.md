# A device speaks gRPC without grpcio

**The problem.** With the step's arithmetic made quick, a system-wide profile of a night on 8 cores showed devices using
25% of the machine, of which only 8.7% was arithmetic. The largest other part, 8.5% of the machine, was grpcio's
`event_engine` threads, and the calling thread spent more again handing work to them. The client starts one such thread for
each core, up to 16, and starts them afresh after every rest. Separately, 19 threads a device ran the machine out of
process ids above 750 devices, and the emulator had grown a mechanism to make devices take turns to connect.

**Options.**

| | Wire | Threads a device | Verdict |
| --- | --- | --- | --- |
| The grpcio client (up to commit `236d4b3`) | gRPC | 11 to 19 | measured, replaced |
| Length-prefixed protobuf over TLS, at both ends | our own | 1 | not built: it gives up a standard protocol, and the servers' share was only 4% |
| **`h2` over a blocking TLS socket, against the same grpcio servers** | gRPC | 1 | kept |

One run each, 200 devices on 8 cores of a crowded machine:

| | grpcio | `h2` |
| --- | --- | --- |
| Devices' CPU seconds | 207 | 133 |
| Tokens for each CPU second, all roles | 3,484 | 4,505 |

The second run also had a small change to the split server's allocator, so only the first row is the client's alone.

**What it costs.** About 120 lines of our own in [`connection.py`](../src/fleettune/wire/connection.py): the five-byte
prefix, flow control and the status trailer. HTTP/2 itself is the library's. It does only unary calls, one at a time,
which is all that a device makes. In return a device's install loses grpcio, a device can be forked at any moment, and the
emulator lost its rationing of connections and its thread-stack tricks.

`h2` was later replaced too, by framing of our own: see [the libraries, measured side by side](libraries.md).

**A wrong guess.** The study before the design measured transport on the server, where gRPC is cheap, and took a call to
cost 0.34 ms. The cost was on the other side, and it shows only when hundreds of clients each wake rarely.
