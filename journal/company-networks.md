# Devices on company networks

**The problem.** Three probes of release 0.1.0 failed. A proxy named in `https_proxy` heard nothing from a device. A server that stopped with two seconds' grace cut off a call of half a second.
And a wrong certificate was logged as "No coordinator answers". Besides, calls for the next round could pass the byte cap ([bug 149](bugs/149-repeats-passed-the-byte-cap.md)).

## `h2` in place of our own framing

Our framing was [chosen for speed](libraries.md), and knew only the frames that our servers were seen to send. `python benchmarks/speed/transport.py OLD_PYTHON NEW_PYTHON` times a client against a real gRPC server.
These are medians of five runs in turn, in milliseconds of the client's CPU, on two cores of a busy machine. Runs differ by about a fifth.

| | Own framing | `h2`, as it is now | Worst run of `h2` |
| --- | --- | --- | --- |
| A pass (two calls) with tensors of 4 KB | 0.35 | 0.77 | 0.90 |
| of 30 KB, as with the test model | 0.48 | 1.01 | 1.28 |
| of 1 MB, as 512 tokens at 1B in 8 bits | 17.2, or 4.3 for each MB | 20.4, or 5.1 | 22.4 |
| of 4 MB | 78 | 88 | 97 |
| A download in pieces of 256 KB, for each MB | 4.6 | 6.5 | 7.8 |
| A first call, with its handshake | 4.8 | 5.3 | 5.6 |
| Importing the link | 5.8, and 0.8 MB | 24.6, and 2.7 MB | 39 |
| Peak memory added by passes of 4 MB | 21.6 MB | 15.1 MB | 15.3 MB |

The worst gap was the small pass, at three times. A profile showed headers: checking them, and encoding them anew for each call. Each change, on top of those above it:

| | Pass of 4 KB | of 30 KB | Peak at 4 MB |
| --- | --- | --- | --- |
| Own framing | 0.35 | 0.50 | 23.8 MB |
| `h2` with its defaults | 1.10 | 1.32 | 28.4 MB |
| No checking or normalising of headers | 1.05 | 1.24 | 28.6 MB |
| Headers encoded once, without the dynamic table | 0.82 | 0.95 | 24.6 MB |
| Requests framed and sent 64 KB at a time, and replies not copied | 0.85 | 1.08 | 23.1 MB |

Large passes ranged from 41 to 65 ms over these rows, even where only headers changed. The likely cause is that glibc kept or returned the freed tensors by chance,
so the benchmark now sets the allocator as a device with a real model does. The first table has that, and one more change: a large request is no longer copied to put five bytes before it. Those two were not timed apart.

**In a night** of 16 emulated devices on the test model, five times each in turn, devices' share of all CPU rose from 21.1% (19.7 to 24.1) to 23.1% (21.9 to 24.7).
The nights took 14 to 29 s before and 18 to 31 s after. The first three with `h2` all took 29 s, which looked like a stall. It was none: every role's CPU time had risen alike, and no history had a gap.
So `h2` is not free, and it saves no lines. What it buys is a whole state machine that others test.

**Two things that `h2` does wrongly for us.** After a GOAWAY it takes every frame for an error, so one private method is overridden, and the version is bounded.
And it applies a larger frame size only from the next read, so we allow that size from the start.

## The proxy

`http.client` sends the CONNECT, and `urllib` reads the variables. They are imported only where a proxy is named. Networks in `no_proxy` are our addition.
The loopback is not exempt by itself, as with curl and grpcio. A night through tinyproxy 1.11, which was killed for 25 s in the middle, saved all 1,500 examples. It answers a wrong password with 401, not 407.

**A proxy hides a slow link.** A device takes its kernel's acknowledgements for signs of life. A nearby proxy acknowledges a whole tensor at once, and a ping then waits behind it, so an upload of over 8 s was given up as silent.
Pings among the pieces would count against gRPC's limit on pings. Empty SETTINGS frames must be acknowledged too, so one follows each 64 KB where a proxy is named.

**Not mended.** A server that rejects a device's own certificate sends no alert. The device can only say that it hung up, and the server's log has the cause.

## The byte cap

No number of bytes is enough for an endless wait, which is why bug 149 stayed open. But the cap is "a night", so the wait that matters is a day.

| Option | Why not |
| --- | --- |
| Renew the cap by the clock | Two caps could be spent within minutes |
| Rests in inverse proportion to what is left | The reserve lasts about a week, but by then rests are hours long, and the device misses a round that is opened by hand |
| Pace every call, whatever is left | Devices with most of their cap unspent would be late for nothing |
| **A reserve of 5%, spent at a rate that makes it last 36 hours** | Chosen |

The rest is worked out from the bytes that were counted, in the one place where a device waits. So failed calls, failed handshakes and a proxy's refusals are paced too.
At 200 MB and 5 KB a call that is a call a minute. A coordinator with a schedule says when it next opens, and no device that has heard so rests beyond that.
