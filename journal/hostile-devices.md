# What a hostile device can do to the servers

Cycles and claimed paces have been removed, and with them the attacks on those: see [admission](admission.md). The other defences stand.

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
`python -m benchmarks.robustness.fuzz` sends 100,000 to each. Two runs of 50,000 to each of the ten calls had every message refused and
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

## A second reading found four more

The first reading asked what a device can send. This one asked what it can leave undone. Each attack was run before and after.

| A device that | Before | Now |
| --- | --- | --- |
| asks for pieces of the model on 1,536 connections, and reads no reply | The coordinator grew from 98 to **4,077 MB**. A call stopped counting when its handler returned, and gRPC held the reply. | It counts until the reply is sent: 333 MB, which is the connections' own cost. Nor does hanging up then put a traceback in the log. |
| hangs up while its update is being stored, and sends another | 250 blind tries left 7 halves for one leg. None is swept while the leg lives, so good timing would fill the store. | The decision is finished without it, and is final: 1 half. |
| claims a version that the ledger has not reached | The coordinator wrote a tick to catch up, 85 times in 10 s, and would all day. | 12, and then one every 2 s. |
| puts escape codes in its kind | They went into the ledger, for `fleettune status` to print. | Refused. |

My first measurement of the first row said 341 MB before and 332 after, and nearly dismissed it. It had asked for the model's
first part, which is tiny.

## One device can still take every connection

grpcio has no hook between the handshake and the first call, and cannot close one caller's connection. One certificate filled a
coordinator's 1,536 in 27 s, on one shared core, and an honest device was then turned away. A limit for each certificate would not
cure that even in a server of our own, since a connection takes its place before it shows one. Only the address is known by
then, and the kernel counts those better than we could. With `deploy/connections.nft`, tried by hand over IPv4 in a network
namespace, the same attack got 64 connections and the honest device was answered. It is not built in, because the right
number depends on how many devices share an address.

A device that pads its work has [a page of its own](padding.md).

## The harness's own mistakes

Two long runs died because the ticket expired while the fuzzer was still attacking `Open` on starved cores. The server was
right. `Open` is now attacked after the leg; the messages and the assertions are the same.
That no longer showed that a malformed `Open` leaves an unused ticket good, so a test of its own does, on a ticket of ten minutes.
It fails on a server that is changed to spend the ticket named in a forged request.

## Two tests that failed now and then

A device that had used up its allowance of ledger records got an error, which sent it straight to the next coordinator and a fresh
allowance. A test met that in 2 runs of 7, since 0.2% of pairs of one task's fingerprints count as news. The device is now told to call
again in 4 s, as for any other waste. The test is unchanged, and passed 18 times of 18.

The fuzzer passed 12 times of 12 with a core or more each. With half a core for all its seven processes, 3 runs of 12 failed: a leg under attack
lost its seat, as any leg does that far outlasts its ticket. I changed neither the test nor that limit.

Later I looked again. On f504c53, 12 runs of 12 passed with a quarter to a half of a core, and with a ninth of one the fourth round of legs failed
with `no_seat`. The fuzzer sends 750 bad messages in the middle of a one-step leg. That took 20 to 35 s on half a core, and the server ended every leg at its
length plus four times its patience, 62 s, however busily its device was calling and though 92 of 96 slots were free. An honest device on a starved
server would have lost its work in the same way, and retried into the same limit.

The limit protects two things, and now each has its own rule. A leg past it may begin no step but its first, which protects the arithmetic. It keeps
its slot unless the server is half full, which protects the room. A longer limit would only have moved the failure to a slower machine. The test is unchanged.

With that mended the test failed on its memory check, on any number of cores: the aggregator grew from 150 to 290 MB. I guessed at malloc's arenas, and
one arena did lower every reading, but they still rose. Then I guessed at cycles of garbage, and there were hardly any. `tracemalloc` showed a velocity for
each of a dozen clusters, where there should have been one. The fuzzer's 600 devices share 64 fingerprints, and the new clustering took each set of copies
for a tight group far beyond luck: 11 to 17 clusters in four replays, and 1 or 2 once copies count once. Cloned devices would have done the same.

At `6fdbdcc`, on half a core of a crowded machine, 3 runs of 4 then passed. In the fourth the aggregator grew by 18.5 MB against a limit of 15, long after its last
new cluster. It now has one arena, since each new thread kept freed memory of its own, and the next 4 runs of 4 passed. On a ninth of a core all 40 legs closed and none was ended early, but the test
still failed: the split server grew by 37 MB. That run had three clusters, each with replicas of its own. Every starved run founded one to three clusters too many,
most likely from the noise of the first few fingerprints, and that is not mended.

**In the third design it failed again**, with the aggregator between 300 and 450 MB. I suspected extra clusters and a fragmented heap. There was one cluster,
and this time it was garbage: up to 16 replicas were alive at once. An owner begins again whenever the head is not its own, which the test causes 400 times.
Cancelling a task group leaves its exception in a cycle under Python 3.11, and that held the old replica until a collection, which large arrays do nothing to
bring on. The lanes are now stopped one by one, there is never a stale replica, and the test is unchanged.

The split server passed by luck: its readings wandered between 144 and 194 MB. Listing what the collector found showed three more cycles, each through an
exception's traceback: a step that was given up, a refused pass, and a bad tensor, which kept the graphs of every pass in its product, outside the budget. All three are gone.

## A failure of the fuzz test that is not explained

`test_fuzz.py` failed once in eight runs on crowded cores, at or near its end, and its message was lost. No server had crashed or logged an error. The likeliest
cause is its limit on memory. The aggregator keeps what it frees, and its size rises in steps of up to 16 MB at no fixed time: in one of the other runs it ended
12 MB above the first half's peak, where 15 is allowed. The limit is unchanged.

An owner now returns its freed memory whenever it begins again. In twelve runs without that, the aggregator ended between 1 MB under that peak and 12 MB over it;
in six with it, between 13 MB under and 1 MB over. None of these failed, so that this was the cause is not proven.

## The defences in detail

- **From strangers.** Only the joining port answers without a certificate. It takes 256 connections at a time, each for
  seconds, and requests of 512 bytes. A wrong token causes no write and no signature. A flood there can keep new
  devices out and take processor time from its machine; close the port when nobody is joining.
- **From anyone who hoards connections.** A server has a bounded number of places, and a caller gets none until it has begun a handshake.
  When they are short, addresses take turns, and a place is taken from whoever is not being served. One device has a claim to one. A device's first message
  has a knock that only the fleet knows, and goes before all that have none. So a stranger keeps none out of a server. A hoarder who has overheard the knock, or stolen it,
  competes only with callers at its own address, and to crowd those it needs several times as many connections as there are places,
  each begun anew every few seconds.
- **From a device that wastes slots.** Once a server is half full, a leg that has not moved on for 30 s loses its slot, however often it calls.
  A wide model's legs get as long as a slow link needs for their tensors: four minutes at 1B.
- **From a device.** It cannot reach the store, act as a server or another device, use another's leg, or claim work that a
  split server did not count. Sizes are checked before anything is read. Values that are not finite are refused, and huge
  ones are clipped. It has four calls at a time on a server, unread replies included, each with a time limit on its upload.
  What it claims of its backlog is believed only within a multiple of the fleet's median. Every call is fuzzed
  ([the journal](hostile-devices.md)).
- **From a device that spoils a shared step.** A gradient larger than any label could give ends its leg. Any other is scaled
  to at most a constant length, and all of a device's passes for a cluster in a night count for at most four of its median devices,
  [whoever calls first](../docs/learning.md#the-allowance).
  A device that stalls a step costs it one deadline, and is then moved to a slower lane. One that has steps to itself gains
  little, since a small step is short in proportion, even after the owner has failed. Its examples count for the cluster's
  usual number of tokens, however it pads them. [The trials](seams.md) have what such devices cost.
- **From a device that pads its own update.** Only its direction counts: the merge sets its length from the examples in its receipt.
- **From a lost key.** It is refused as a revoked one is, once a new key has joined under its name. A restored backup does not bring it back.
- **From a revoked device.** It gets no ticket and no piece of the model, and no update of its is saved or merged from then on.
  An aggregator refuses it before it takes a place, and gives no depot over three quarters of its places. A
  slot or a ticket that it has lasts some seconds more. Its name is never used again, and a restored backup does not bring it
  back. Its certificate still passes the TLS handshake, but gives it no claim to a connection.
