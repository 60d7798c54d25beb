# How many legs to seat, and whether they end together

*The mechanisms here have been removed: see [what replaced them](admission.md).*

**The problem.** Every leg more at once costs learning ([the recipe](learning.md)), and too few leave servers idle. How many is
enough depends on the links: a scanner 80 ms away keeps a core busy for a twentieth of each step, and one on loopback for
over half. So a fixed number of seats is wrong for one fleet or the other.

**The choice.** Each leg is given a duty, the server's part of its step over the whole step, from its device's measured pace.
A server is filled until its duties add up to `load`. The seats in use are read from the ledger, so coordinators need not talk.
Two that fill the same vacancy are sorted out by the rules: the second seating is rejected.

## The estimate feeds itself

[The first night](first-night.md) seated 207 of 300 devices at once, and a step took 2.3 s in place of 0.5.

I first blamed wall clocks, and changed the devices and servers to count processor time and the lower quartile of their
waits. That changed nothing: 191 legs. The cause was the launcher. It started each child in a session of its own, and Linux
shares the cores equally between sessions. So 300 devices together had the share of one split server, waited seconds for a core,
reported that as a slow link, and were given a small duty, which seated more of them. Process groups in place of sessions cured it.
The same loop came back at scale from another cause: see [large fleets](large-fleets.md).

## A barrier, against cycles that overlap

Both were in `cycles.py` (commit `dcc30e5`). 200 devices without link delays on one virtual
machine of 8 cores, three runs each, taken in turn:

| | Tokens a second | Updates | Versions |
| --- | --- | --- | --- |
| A barrier at each cycle | 75,900; 85,400; 94,000 | 562 to 595 | 47 to 50 |
| Staggered legs, no barrier | 96,100; 105,200; 96,100 | 246 to 273 | 29 to 33 |

Staggering is about a seventh quicker, and probably as much because its legs are longer as because nothing idles. But in
simulation, half of the legs landing one version late cost nearly as much learning as doubling the legs at once (0.03 to 0.07
of held-out loss on real text). A small fleet has little data and cannot spare that. A large one has data to spare, and cannot
have a barrier: 10,000 legs that ended together would be 5 GB for the store at once.

So neither lost. Legs end together while the store can take their updates in 3 s, and are staggered beyond that.

## The length of a cycle

It began as 16 steps of a typical device. A rare task then had four or five versions a night, and learnt little. It is now
as long as leaves the cluster 16 versions, between 5 and 16 steps, and at most 20 s, since a failed server takes a leg's work
with it. The store's bandwidth overrides all of these.

## Real links cost learning, until the cycles fitted them

All the tuning of the recipe had been without link delays. The same 240 devices of real text, on a quiet virtual machine, with
the mean held-out loss of four tasks for each run:

| | Legs at once | Loss |
| --- | --- | --- |
| No delays, nobody slow | 18 to 30 | 1.82 to 1.84, in eight runs |
| Real links, 15% of scanners slow, 5% silent | 97 to 105 | 2.09; 2.03; 2.10 |
| ... with 28 cycles a night in place of 16 | 108 | 2.05 |
| ... with the rate decaying to 2% in place of 10% | 97 | 2.04 |
| ... cycles sized by the usual device, and late legs counted against the cap | 62 | 1.92; 1.93 |
| ... and very late updates left out of the mean's divisor (not kept) | 63 | 1.95 |
| **The second-last row, with legs of at least 8 steps in place of 5** | 50 | **1.89** |
| ... and very late updates left out of the divisor (not kept) | 45 | 1.88; 1.91 |

My first guesses were the two that did nothing. The ledger showed the cause. A box takes several steps to a scanner's one, so the median
step was a box's, cycles were too short for scanners, and scanners were treated as slow: given long legs, and not counted against the
cap. A third of the night's examples went in its first 20 s, nearly all of them a version late. The rest of the gap is probably the slow
devices' tenth of the data, which lands too late to count for much.

The cap has a price: a small fleet cannot keep many servers busy. 60,000 examples get about 30 legs, whatever the machine.

`load` began at 1.5 and is now 1. Against 1.25 it was no slower with links (66,500 and 67,000 tokens a second, against 59,300 to 68,400) or
without (98,100 to 103,800, against 97,100 to 103,600), with a third fewer legs.

## Slow devices

At first a slow device got four steps a leg. It spent as long dialling and fetching the version as training, and the first
night's last 100 s were a few of them alone. One that cannot do three steps in a cycle now gets a whole leg, and lands late. A
device whose pace is not known is ranked as if it were among [the slowest seen](scaling.md), so that the slow ones are found early. A night is still as long as
its slowest device needs, unless the window ends it.
