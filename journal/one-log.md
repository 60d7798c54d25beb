# The ledger is one log, and every reader judges it

**The problem.** An update's acknowledgement must agree with three other facts at once: the device's position, whether
the round is open, and which aggregator owns the cluster. The first design kept each under its own key, with a
conditional write for each. NATS has no transaction across keys, and none of its reads is linearizable (a woken ex-leader
answered 28 of 80 reads stale in the study made before the design). So every pair of keys needed its own argument about a
crash between the two writes: position advanced but update not chained, round closed between the check and the write,
device moved while its old cluster published.

**Options.**

| | Writes for one leg | Across keys | Who reads what |
| --- | --- | --- | --- |
| A chain of conditional writes for each cluster, a key for each device | 4, and a confirming write for each head handed out | by hand, with repair after a crash | each reads its own keys |
| One chain for everything, each write conditional on the last | 2 | atomic | 85 writes a second with 64 writers (the study) |
| **One log, unconditional appends, rules applied by the readers** | 2 | atomic | every coordinator and aggregator reads all of it |

The first was designed on paper as far as the move of a device with a wiped disk, and dropped there: it was not built.
The second was ruled out by the study's figure.

**The choice.** Append without a condition, and let the record's place in the log decide. The condition moves from the
server into [`rules.py`](../src/fleettune/ledger/rules.py), where it can look at everything. The proposer waits until
its own replica has read its record back, 2.6 ms on one machine, and that also makes its view current.

**What came free.**
- Any aggregator can acknowledge any update, so intake does not pause when an owner dies, and spreads by itself.
- Ownership needs no lease. It only avoids duplicate work; a wrong belief yields a rejected record.
- Every ticket is a record, so the seats in use can be read from the ledger, and coordinators need not talk.
- The rules are a pure function, which a property test drives without a socket.

**What it costs.** Each coordinator and aggregator decodes every record, two for each leg and about one for each device.
Split servers, of which there are many, read none. The rules must be the same on every server, so a release that changes a
verdict needs all coordinators and aggregators restarted together. A record that crashes the rules would crash every
replica at every replay: review found one before it ever ran (an update of no steps, and a division), which is why the rules
accept nothing that a device wrote unless a server has checked it.

**A wrong guess.** Ledger time was first the store's timestamp on each record. That is the leader's wall clock, so a
failover to a node that is an hour fast would have closed the round. Records now carry the proposer's monotonic estimate, and
the store's clock only bridges a gap in which no server was running.
