# 83. A few thieves speak for a large cluster

**Showed.** In simulation, thieves among 400 devices trained reversed gradients together after the rest had finished. The figures are rises in held-out loss, on one seed.

| Thieves, and their steps | With [bug 2's first fix](02-the-mean-left-out-late-work.md) | Now |
| --- | --- | --- |
| Four | 0.01, and 0.05 to 0.08 on another seed | 0.00 |
| Eight, of the usual size | 2.9 | 0.01 |
| Twelve, of the usual size | 31 | 0.01 |
| Twelve, small | 7.3 | 0.00 |

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** Sixteen passes were taken for a fair mixture of any cluster. And cautious steps were as long in a long night as in a short one, so a hundredth of a large cluster went much further than a hundredth of a small one.

**Fix.** The owner counts the cluster's devices that are training or waiting to. Once they are under about a twentieth of the usual number, every step is cautious, however many passes it has.
A cautious step that is like the fleet's goes its tokens' share of 150 usual steps, so thieves get what their allowance is of the night. One whose passes were answered well is shorter still: a reversed gradient of next to nothing
was blown up to a whole step. With 200 in place of 150, and no reach, eight thieves cost 1.3.

Devices that called and then vanished between legs count as waiting. If they are over a twentieth of a cluster, only the number of passes tells a tail, as before.

**Test.** `tests/model/test_replica.py`: `test_a_hundredth_of_a_large_cluster_does_not_speak_for_it`, `test_thieves_that_fill_every_slot_do_not_speak_for_a_cluster_that_has_finished` and
`test_in_what_the_fleet_knows_a_lone_device_goes_by_its_share_however_long_the_night_was`. `tests/aggregator/test_stepper.py` has the count.

**Cost.** Honest work that trickles in after the rest, and is like theirs, teaches less. On real text, a last fifth of the devices, four at a time, lowered the loss by 0.021, where it was 0.028, and 0.039 in one crowd. [The runs](../../benchmarks/results/late-work.md) have the real nights.
