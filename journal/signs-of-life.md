# Signs of life: how a device leaves a server that cannot serve it

**The problem.** No one fault may cost a device 30 s. On separate machines a silent machine cost 57 s, 25 s of crowding cost 60 s,
and a coordinator that was cut from the store kept its devices for the whole cut, answering "no round yet" from an old ledger.

## A silent server

Every call had a time limit, which had to be long enough for the slowest honest reply and short enough to leave a dead server.
No number is both.

| Option | |
| --- | --- |
| Shorter limits, forecast from the link's speed | A wrong forecast fails a slow device on every try. |
| TCP keepalive, or `TCP_USER_TIMEOUT` | A paused process's kernel goes on answering. |
| The server pings | A timer for every connection, and the device would still need to know the server's setting. |
| **The device pings after 4 s without a sign of life, and gives up after 8** | Chosen. gRPC answers outside Python, so a server that is busy computing stays alive. |

A ping can queue behind a slow upload, and one TLS record of a slow download can take many seconds, so progress in the kernel's
counts is a sign of life too. But a paused server's kernel acknowledges the ping itself, so that many bytes are not. A check-in
that is held for 10 s costs two pings, about 600 bytes with headers by arithmetic.

A machine runs several servers, and a device would wait 8 s for each in turn. Shunning the machine would punish its sound servers
for one that is paused. So for 30 s it only gets less time, 2 s, to accept a connection, which a live machine's kernel does at once.

## Crowding

Pauses doubled up to 30 s, and a dead server in the list added a second pause to each turn. Now there is one formula, at most 10 s,
and never two pauses in a row. On a made-up clock, after 25 s of crowding the slowest of 2,000 devices is answered at 35 s. A
crowded fleet dials about twice as often for it. That has not been measured at 40,000 devices.

## A server without the store

It says "unavailable", also to the calls that it holds. It goes by the same test as its health check, so there is no new threshold.
I first did this for coordinators and aggregators only. The second run below showed why that was wrong: one device was given a
leg on the split server 2 s into the cut, and waited 30 s while that server tried to read the version.

## Measured

`benchmarks/robustness/stalls.sh`, which [`stalls.py`](failures-at-the-peak.md) has since replaced: two network namespaces and eight devices, on three cores of a busy machine. Each fault lasts 65 s.
The figure is the longest time that any device went without an acknowledgement, which includes a leg's own length
([raw](../benchmarks/results/stalls/two-machines.jsonl)).

| | No fault | Cut from the store | Silent machine |
| --- | --- | --- | --- |
| Before, with legs of 3 s | 4 s | 67 s | 42 s |
| With one replica and legs of 9 s, first run | 11 s | 19 s | 21 s |
| Second run | 9 s | 42 s | 12 s |
| Once split servers too turn new legs away | 8 s | 19 s | 12 s |

## The rules in detail

A device waits for a reply for as long as the server shows signs of life: a frame, or progress in a transfer. After 4 s without
one it sends an HTTP/2 ping, and after 8 s it gives the server up. A coordinator or an aggregator that has lost the store answers
`UNAVAILABLE`, also to the calls that it holds, so that its devices go on to another. A split server does that for `Open`.

Every call is safe to repeat. A message larger than its role's limit is rejected from its length alone, with
`RESOURCE_EXHAUSTED`. A split server reads a tensor only from a device that has a slot, and an aggregator reads an update
only when it has the memory for it. A device may have four calls at once on a server, and an upload that takes too long
gets no answer.
