# Why larger fleets lost a quarter of each core

*The mechanisms here have been removed: see [what replaced them](admission.md).*

**The problem.** On 32 and 128 machines a core merged 72% and 79% of what it did on 8, against a target of 85%. A token cost the same
processor time, so the loss was idleness. We had blamed the store, and a tail that we could not explain. On a rerun the store kept up, though the three stalls themselves did not recur. What
found the causes was to print, for the last five devices of a night, when each leg was seated and answered, and for each cluster when
each version was made. [The results](../benchmarks/results/many-machines.md) have the curve.

All runs below are of 8,000 devices on 32 virtual machines, once each.

## The tail had four causes, each hiding the next

**1. Newcomers went before the largest devices.** A device that had never trained was ranked as ten times slower than usual, so that the slow ones
would be found early. A newcomer with 200 examples thus outranked a device with 1,900 left, and the night ended with the largest devices alone. Now
a newcomer is feared as slow as one in fifty of the measured devices is: about 1 in an even fleet, and up to 10 in one with slow scanners. With
that, the last 1% of the examples took under 10 s, where it had taken 50 to 95.

Only the ranking touches a small fleet, so I checked what it learns. 160 devices of real text, mean held-out loss of four tasks:

| | Before | After |
| --- | --- | --- |
| No link delays, eight runs each | 1.864 (1.849 to 1.873) | 1.865 (1.844 to 1.878) |
| Real links with slow and silent devices, six runs each | 1.923 (1.899 to 1.953) | 1.924 (1.907 to 1.940) |

**2. A draining night went back to barriers.** To load the control plane as 128 machines would, I gave each device 110 examples and put 80%
on one task. The tail came back: 65 s of 240. As the legs fell below what the store takes in 3 s, they began to end together again, and nobody
was seated between cycles. A night that has been staggered now stays so. **That gained nothing by itself** (236 s), though I kept it.

**3. Devices were sent away for minutes in the first seconds.** The time away was spread by the legs seated so far, which at the start are few.
The last devices were simply asleep: they arrived at a steady 6 a second until 235 s. It is now spread by the legs that the servers will hold:
**182 s**.

**4. A large device slept as long as a small one.** I thought that was all, and ran the curve. On 32 machines two scanners of 1,000 examples, on
slow links, were first seated at 215 s and ran alone until 314: 80% of the smallest run. A device now returns sooner in proportion to
its examples: 250 s on that workload, and 247 s on a new one.

## The owner fell behind, unseen

With the layout that had stalled before, the three machines that each held a store node, a coordinator and an aggregator had no idle time. The
store used a third of a core, and logged nothing. The coordinator used half of one. The largest cluster had **no version for 109 s**, and its last
came 20 s after the round had closed.

Its owner went on taking updates in while its sums lagged. Those fell off its shelf, and had to be fetched and decoded again, so each cost more
just when there was least time. Now updates that wait to be summed count against the 96 that an aggregator lets wait, and the rest go to
its peers. If all are behind, devices keep their seats and seating slows.

| | Seconds | Acknowledgement: median, longest | Aggregators' CPU for an update |
| --- | --- | --- | --- |
| Three roles on each of three machines | 473 | 7.5 s, 105 s | 37 ms |
| Sums first, and each role on a machine with one split server | 382 | 0.35 s, 2.1 s | 28 ms |

The two changes were made together, and the layout is probably most of it. On 128 machines the owner of the largest cluster then kept up with about
90 updates a second. So we did not build the sums of sums that [the control plane](control-plane.md) proposes, nor a controller for `store_mb_s`. That could
not have helped here: most devices hand in once, however long the cycle.

## Coordinators raced for each seat

44% of the seatings were rejected, because every coordinator saw the same vacancy. In a staggered night the servers are now dealt out among the
coordinators that have callers, and the others leave the last fifth of a server's load alone. On 32 machines 10 to 13% are rejected, mostly in
the first 30 s.

## What is left

- **The large runs make few versions:** about ten for a cluster, since `store_mb_s` sets cycles of about 45 s in a night of four minutes. These runs' adapters were not scored.
- A seat is held while its device dials and hands in. With legs of four to seven steps that is a third to a half of the time, and the servers are only about
  half busy. Counting it in a leg's duty would seat more; it was not tried.
- A night cannot be shorter than its largest device, which here was at times the last to finish although it trained nearly throughout.
- The virtual machines differed by a factor of two, and one whole set was a third slower than the next. Only runs on one set can be compared.
