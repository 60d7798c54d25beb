# What a hostile device can do to the servers

A device is a box in a depot, and anyone may get hold of one. `tests/security` attacks real server processes with a light
client that has a real certificate.

## Malformed messages found nothing

Random bytes die in the parser, and a message without a seat dies at the door, so neither says much. The fuzzer spoils
a *good* request, by bytes or by fields, while it holds the token, seat or receipt that the call needs. It attacks a
step or a close just when that call is due, and the leg must then finish with the right count. An oracle written from the
protocol drops mutants that are still sound, so every message must be refused, and the test asserts the exact set of
reasons for each call, so the deepest check is known to be reached. The first answer to an update is final, so one
`HandIn` in 25 has a fresh leg; the rest exercise the parser, the seal and the stored answer.

The test sends 10,000 messages to each of the ten calls. All were refused, and no server crashed or logged an error.
Over the second half none grew by 15 MB. (A message over a size limit is rejected by gRPC, and counts as malformed.)
`python -m benchmarks.fuzz` sends 100,000 to each. Two runs of 50,000 to each of the ten calls had every message refused and
no crash. The split server and the aggregator grew by 3 to 6 MB. The coordinator grew steadily from 113 to 124 MB, and only
seemed to level off at the very end: a slow leak is not ruled out.

## Well-formed lies found ten faults

| A device that | Before | Now |
| --- | --- | --- |
| claims a glacial pace and opens a cycle | The cycle lasted 1,799 s for everyone. | It is believed up to twice its kind's usual step. |
| repeats that claim | It set its kind's running mean, and so other devices' first plans. | The usual pace is a median, with one vote a device. |
| claims 20 million examples | Its cluster took nearly all seats, and its learning rate never fell. | It counts as 30 usual devices at most. |
| checks in and never trains | 300 calls wrote 447 ledger records. | One such check-in every 2 s. |
| was too small, and comes back with more memory | An `IndexError` in the coordinator. An honest device could do this. | It trains. |
| begins an upload and goes silent | 16 of them stopped an aggregator for good. | Reading has a time limit, and its own, larger, pool. |
| opens many connections | It held four calls on each. | Four calls in all. |
| sends huge activations, or a wrong TLS name | Raw warnings in the server's log. | Nothing. An update that overflowed is refused. |
| sends zero gradients | Its update had weight 0, which the audit calls a breach. | The clip has a floor. |
| has a depot's token | Names had 48 bits of the key's hash: about 7 billion tries to take one of 40,000 devices' names. | 64 bits. |

The second, third and last two were found by reading, as was the number 16. The others were seen to fail.

The first floor on the clip was on the ratio, and let a half of 1e37 through. The merge's own tests caught it. The floor
is now on the yardstick.

## What is still open

- **Connections are bounded for each server, not for each device.** grpcio has no hook between the handshake and the
  first call, and cannot close one caller's connection. So the cap that protects memory lets one device lock others out.
  The cure is a server of our own on asyncio, or a firewall rule.
- **Weight follows counted answer tokens.** A device cannot claim work, but it can do padded work: 96 answer positions an
  example where its peers have 4. A cap at some multiple of the cycle's median needs the median before the sum, which a
  streaming merge does not have.

## The harness's own mistakes

Two long runs died because the ticket expired while the fuzzer was still attacking `Open` on starved cores. The server was
right. `Open` is now attacked after the leg; the messages and the assertions are the same.
