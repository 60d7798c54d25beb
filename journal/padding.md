# A device that pads its work

*The mechanisms here have been removed: see [what replaced them](one-replica.md).*

**The problem.** An update weighs the answer tokens that the split server counted. That stops a device from claiming work, but
not from doing made-up work, and it has three ways to:

| | Gain, before |
| --- | --- |
| Score every position | 24 times the weight: 96 answer positions an example, where its peers have 4. |
| Skip its own arithmetic, and take many steps | As many times the weight, and a larger update too. An honest server half grows with the root of its steps (17 after 8, 166 after 512). One that is fed the same gradient again and again reached 1,465. The clip did not see it, since the server half was its yardstick. |
| Hand in many short legs in a cycle | As many times the weight. |

The stride already kept a liar's own weight under 1.9. But the mean is taken over everyone's tokens, so the honest updates
beside it were scaled towards nothing.

## The rule

In one version a device counts for at most four times the median device's tokens, and an update over four times the median size is
scaled down. I had written that a streaming merge has no median before its sum. It does not need this cycle's: the latest 32 devices
of the cluster serve, with one vote each, and they also judge an update that is alone in its cycle. Sizes are divided by the leg's
rate, or each night's first legs would look huge beside the last night's. A new owner has no votes, so it holds its first eight updates
until it has seen them all.

Rejected on paper: weighing by examples, which stops only the first way; and a limit for each update, which does not stop the third.

## What it gives, and costs

Simulated nights with one liar in every cycle, training on random tokens, beside eight honest legs on genus and two on
subject. That is far more than 5%. Held-out loss, one seed:

| | genus | subject |
| --- | --- | --- |
| No liar | 2.14 | 0.98 |
| A liar that does not pad | 2.22 | 1.02 |
| It scores every position: no limit | 4.81 | 6.18 |
| **a limit of 4** | 2.74 | 1.67 |
| a limit of 2 | 2.48 | 1.35 |
| It takes 8 times the steps: no limit | 2.96 | 2.59 |
| **a limit of 4** | 2.77 | 1.49 |
| a limit of 2 | 2.28 | 1.10 |

For the cost, honest fleets in which tablets get 3 times a scanner's steps and boxes 8 times, with slow devices, on four tasks of real text and
three seeds. A limit of 4 touched 2 of 1,595 updates: ten nights came out the same to four places, one 0.008 worse and one 0.010 better.
A limit of 2 touched about one update in twenty, and moved the tasks' means by -0.007 to +0.008.

So 2 looks as good, and protects more. I kept 4 because real fleets are more uneven than that simulation, whose quick devices soon run out
of examples: in a real night with link delays the median tablet's leg was 2.4 times the median scanner's, and the longest 7.5 times.

All of this was measured while weight followed the tokens. It now follows their root, which takes most of the gain from the first way. The
limit is still four times the median weight, so an honest leg may have sixteen times the tokens before it is touched.

**This bounds the harm and does not end it.** A liar at the limit still spoils a small cluster, and the remedy is to revoke it and roll
back. [The threat model](../docs/threat-model.md) lists what else remains.

## The rules in detail

A device's *pull* on a cluster is its examples in the replica, rehearsed ones too, each times its leg's weight.
Its allowance for a night is **four times the examples of the cluster's median device** (the lower of two), taken as at least 100.

- **A roll call fixes it before the cluster's first leg.** It counts each device that last chose the cluster or trained there in its latest round, at tonight's examples of all its tasks.
  One that has yet to call counts as what it last had, and one with none does not count. The ledger's `roll_call` line names them.
- **The fleet's median bounds it too**, if at most 16 are counted and as many have no cluster yet. There, a device that has never called counts as empty.
- **The roll call comes** once missing devices could no longer double the median, or after 20 s as shipped (40 with a schedule). A new fleet has longer while more of it keeps calling.
- **A device with more examples trains them all at a lower weight**, on three quarters of its allowance. No leg weighs under a hundredth.
  Once the allowance is spent the device is refused with `allowance_spent`, and keeps the rest.
- **The night's last third has a third of the allowance**, for new examples. It runs from a device's first leg after most of its cluster have trained two thirds of theirs.
  So nobody can save up for the end: a latecomer or a slow device spreads what it has left over one median device's pull, and one that keeps pace loses nothing.
- **A device that loses eight legs in a row**, each of which moved the replica, sits out the night as `legs_lost`.
