# The cost around the step

**The problem.** With [products in bfloat16](bfloat16.md), 40% of a split server's time and 70% of a device's was outside
the kernels. Each kernel empties the cache, so Python costs several times what a small benchmark says. It was found with
`perf` over the machine, and a sampler of Python's stacks in every process.

| Tried | Measured | |
| --- | --- | --- |
| A small model's passes on the event loop, with no engine thread | two nights at once on the same cores: split servers 166 s against 188. One pair, and other roles differed as much | kept |
| A device frames HTTP/2 itself, in place of `h2` (up to `ffec713`) | a small call 0.37 ms against 0.68; calls fell from 23% of a device to 11% | kept |
| A device keeps freed memory during a leg, in huge pages, and returns it after | not measured alone. Private memory in mid-night: mean 14 to 15 MB, as before; 25 to 29 at most, against 21 to 28 | kept |
| C reads a group of projections as it is, and packs four-bit levels | the Python that went was about 2% of a server; not measured alone | kept |
| Resuming TLS sessions | 6.3 ms against 5.9 for a connection: the key exchange remains | dropped |
| Choosing P-256 for the key exchange | 1.3 ms against 3.0 on a quiet core. The test machine's OpenSSL is set to prefer P-384, and that choice is the host's | dropped |
| Fewer syncs on a device | writing its files is 1.5% of its time | not built |

Framing is 90 more lines of our own. Header decompression is still the `hpack` library's, and the servers are still grpcio.

## The night

200 devices of 250 examples, batch 8, on 8 cores of a crowded machine, alternately with and without bfloat16, huge pages and
the first three rows:

| | tokens/s | tokens a CPU-second | CPU seconds: split servers | devices | other servers |
| --- | --- | --- | --- | --- | --- |
| without | 34,700 and 31,000 | 6,390 and 5,840 | 208 and 228 | 99 and 106 | 47 and 53 |
| with | 56,000 and 50,400 | 9,690 and 9,400 | 118 and 115 | 67 and 70 | 48 and 57 |

`benchmarks/speed/night.py`, once, on the same cores. Other work had part of them, so the first column is a floor. The share counts all
of the split servers' time, against the float32 rate that the cores gave during the night.

| | tokens/s | for each server core | useful GFLOP/s | of the median rate | of the best |
| --- | --- | --- | --- | --- | --- |
| float32 | 39,700 | 6,120 | 61 | 51% | 46% |
| bfloat16, which is not held to that rate | 58,900 | 9,170 | 98 | 78% | 70% |

## What is left

A leg of this night is only about ten steps. The store, the aggregators and the coordinators, a fifth of all the time, work by
the leg, and so do a device's handshakes (11% of it) and fingerprints (6%). Fewer and longer legs would now gain more than any kernel.
