# Sums carry their passes

Bugs 700 to 704 each acted on something that stood for a fact: a heartbeat, a list kept apart from its sum, a probe of another link, a name.

## What a step holds

| Option | Result |
| --- | --- |
| Mend the three paths | Not taken. A late `Collect` of the same number could still replace a holder's sum after the owner had heard of it |
| Send no order twice | Not taken. A relay's death would cost its whole branch the step, and an order that was given up can still arrive |
| The holder compares its sum's passes with the step's, and every order is idempotent | Chosen |

`tests/aggregator/test_step_protocol.py` runs the real owner, tree, split servers and heads on a simulated clock, with engines that list passes in place of adding them.
Its first form passed 12 of 14 cases on the faulty code. After any fault the tree calls a server directly for 300 s, so almost no order was passed on; and its workers restarted at once, so no heartbeat was stale for long. It now shortens that time, aims at relays, and has heartbeats that are wrong.

Its case of wrong heartbeats asks for four stored passes of every device while three servers in four name no worker, or a former one. It was eased for a time, and its first form was right: the owner sent weights only to the workers that heartbeats named, so 3 of 12 devices stood still until their legs ended, after about 16 s. A worker that lacks a step's weights now says so in its answer, and gets them for the next.

## What the audit sees

The holder's list is the head's bookkeeping, so a copy of it in the ledger would prove little. Engines instead write a tally in the margin of each sum's memory, and each layer's age in the margin of its weights. Margins are copied, sent and added with the values.
A version records the totals: the passes, a sum of their marks, their weight, and how far the layers that they met were from the step's. The audit works out the same from the passes that the version names.

It catches a sum that is left out or doubled, an unheard pass, a stale layer and a doubled weight. It cannot see a mistake inside the backward product, or a weight that is too small. The promise check's witness measures the sums' lengths.

## Broken links

| Option | Result |
| --- | --- |
| Blame the worker that was not reached | Not taken. Two holders blame each other, and a holder that reaches nobody would have all others left out |
| Begin the replica again at the first failure | Not taken. It loses unstored steps, and the first failure may be a relay's |
| Leave out the end with most broken links, among workers that the aggregator itself reaches | Chosen. Aggregators share links in their heartbeats, so they choose alike |

## Terms

| Option | Result |
| --- | --- |
| The later process wins | Not enough. An old machine that reboots would shut out its successor |
| The wall clock | Not taken. It may be hours out |
| A record for each name in the ledger | Not taken. Split servers do not read it, and lent machines would grow it without end |
| Each server listens for its successor | Not taken. A thousand split servers would hear a million beats a second |
| The machine's first start and then the process's, both as places in the log | Not enough. A machine that is given its name back loses to its stand-in |
| The same, renewed at each start at which the machine has the server's address | Wrong (bug 953). It asked its own resolver, and Docker's hosts file always says yes, and Debian's no |
| Whoever hears two boots calls the name, and stops the one that does not answer | Not taken. The ledger orders aggregators by term, so the verdict would have to become a term anyway. The monitor's port, which could name the boot, may be firewalled |
| The term is renewed when another machine's call to the name arrives, and `up` restarts a replaced server once that happens or the name falls silent | Chosen. A wrong or missing verdict costs a restart, and cannot last |
