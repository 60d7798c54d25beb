# Answering devices without grpcio

**This server was built, measured and removed.** It is in `2e4308b`: `wire/listener.py`, `wire/streams.py` and `tests/wire/test_serving.py`.
Split servers have since [taken it up again](one-host-for-eight.md).

**The problem.** Profiles put [much of a split server](many-passes.md) inside gRPC's asyncio layer, and [a GPU's host](gpu.md) stayed under
100,000 tokens a second. Devices had gained by [speaking HTTP/2 themselves](transport.md), so servers might too.

## Options

| | |
| --- | --- |
| Keeping each connection's name, in place of `auth_context` | not built: that line held the interpreter's lock in under 1% of the samples |
| A shorter switch interval | [tried before](gpu.md), and changed nothing |
| One streaming call for a leg | not built: each message still goes through the poller's thread, and every call must stay safe to repeat |
| Our own server on the loop's TLS transport | not built: it cannot turn a caller away before the handshake |
| Our own server on non-blocking TLS sockets, with handshakes on the loop (`d01d4f2`) | 1,536 handshakes would hold up the loop for 7 s (projected) |
| The same, with handshakes on four threads (`2e4308b`) | below |

It kept the wire format and every limit, in 440 more lines. It answered grpcio's own client, shut out nine kinds of flood, and took 114,000 fuzzed
connections without an error. A night on it passed the audit.

## Measured

On a very busy machine, so only CPU time means anything, and single runs vary by a fifth
([raw](../benchmarks/results/passes/answering-calls.txt), and `benchmarks/speed/answering.py` for the first five rows). Some runs are of `d01d4f2`, whose calls are the same.

| | grpcio | our own |
| --- | --- | --- |
| an echo of 100 bytes, ms | 0.39 to 0.49 | **0.11 to 0.17** |
| of 20 KB | 0.54 to 0.57 | **0.18 to 0.22** |
| of 350 KB | 1.6 to 1.9 | 1.3 to 1.6 |
| of 2.7 MB | 7.4 to 8.6 | 7.8 to 9.4 |
| a handshake and one call | **3.2 to 3.7** | 5.0 to 5.6 |
| a GPU's host, µs a token: the light plan, 4 examples a pass | 35, 30, 31 | 29, 25, 22, 30 |
| 16 examples | 16, 17 | 14, 19 |
| 16 examples in eight bits | 27, 34 | 29, 23 |
| a real night on the small model, a split server's ms an example (one pair) | 2.63 | 2.62 |
| a coordinator's seconds for 2,000 devices that each check in once (one pair) | 8.4 | 8.5 |
| a split server's growth when 2,000 devices barge in, MB (one pair) | 113 | **52** |

**Why it was removed.** It saves a third of a millisecond a call, and nothing for each byte. That is about a sixth of a GPU's host with small passes,
and too little to see with full ones or in a real night. A handshake gives back five calls' worth. That does not pay for protocol code of our own
on every port that a hostile device can reach. It is worth taking up again if passes become small, or a flood's memory matters more.

## Wrong guesses

- I read "inside gRPC" in a profile as a cost for each call. With large tensors most of it must be for each byte (encrypting, copying, faulting in pages),
  since another server pays the same. It is also worse placed in ours: grpcio encrypts on threads of its own, and ours on the loop's.
- I expected handshakes to be cheaper. The test machine's OpenSSL [prefers P-384](around-the-step.md), and a server's side then takes 3.7 ms in Python's `ssl`,
  against 0.8 with X25519. On a host with the usual settings the handshake's row would probably turn round.

Overlapping the engine's host work with the GPU's was not tried. It needs calls that return before the GPU has finished, and a GPU to test them on.
