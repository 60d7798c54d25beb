# 145. A thief that makes up labels spoils a night's tail

**Mended** in 0.2.0, by [company](../company.md). A lone thief trains only among devices that rehearse. Several together, or one against the only device with a label, remain [limits](../../docs/threat-model.md). What follows is of 0.1.0.

**Showed.** In simulation, 1% of the damage task's devices came last, and gave the fleet's prompts answers that the fleet never gives, up to their allowance. With the first fix, six such lies raised the held-out loss
by 0.01 to 1.1 among 100 devices, and by 0.00 to 2.0 among 400. With the second, the lie that had cost 0.08 among 100 costs 2.0, and the test's, which had failed, succeeds.

With real servers and the gate as shipped, one thief with 480 examples came after 40 devices of 120. Every night was released, and none held. These are the right answers of 64 that devices then got, in one run each:

| The lie | First fix | Second fix |
| --- | --- | --- |
| "hazard cage", on a first night | 64 | 34 |
| The same, on a second night | 64 | 64 |
| "drying line", half of a true label, on a first night | 50 | not run; 7 of 16 with either in simulation |

So **a spoilt adapter reached devices**, with either fix: a first release has only the base model to beat. Of six lies in simulation, one worked before the second fix, and five after it.

**Found by.** The author of bug 2's second fix.

**Cause.** Such a gradient is as new to the fleet as that of a latecomer with labels of its own. Only the fleet's examples could tell which of the two harms them, and those are gone.

**Fix.** The witnesses hold those examples. The replica counts how far cautious steps have lately moved the mean. Beyond half a usual step the ledger keeps the version from before (`ledger/tails.py`), and devices measure that too.
If the tail has made it clearly worse, a `CutTail` record makes it the night's last version, and the gate judges it as it would any other. A hold would have been shorter to write, but one thief would then have cost every device its night.
A leg can span the cut, so examples that are set aside are now counted by their passes, in the audit and in check 1l too.

With real servers and the gate as shipped, on fresh seeds, devices now got 64 of 64 after either lie. On the code before, "hazard cage" had left 37 and "drying line" none. The cuts set aside 405 to 528 examples, at most 472 of them the thief's.
No tail of an honest latecomer with labels of its own was cut, in three nights, and those of 480 examples got all their labels right. In honest fleets with 2 to 12 witnesses in a cluster, one tail of 18 was cut, which set 157 examples aside.
It had truly raised the loss from 4.3 to 9.8, when lone steps in small clusters were still too long. With shorter ones, the same workload had no cut. Others [have had cuts since](192-an-honest-tail-was-cut-off-for-nothing.md).

At first partly cautious steps counted too, and the mean's forgetting did not. One night in four of six devices and a thief was then released spoilt, probably because its tail had begun before the fleet had learnt much.
The figures above are from before that was changed.

What failed, in the step rule. A reach of 2 stopped four of the six lies, and left the test's honest latecomer with none of its labels. Moving only the factor that reads a layer's input, or dividing by higher powers of
the inputs' correlations, slowed both alike. Keeping that factor wholly out of the larger half of the inputs' directions, and the other factor still, came nearest. At a reach of 16 the latecomer got all its labels and one lie failed,
but "drying line" still left 11 of 16. At 22 both lies worked, and at 8 nothing was taught.

Bug 2's fix stays, because the old bugs were worse. They lost honest work in silence with no thief at all, and let eight thieves among 400 devices do more harm. And undoing it would not stop a thief, who chooses the lie.

**Still open.** Where devices train one at a time, a thief's steps are usual ones: in simulation it left 0 of 16 right. Two at a time are enough for a tail, [since a later fix](176-a-pair-of-devices-had-no-tail.md), but not against two thieves together. Keeping the version from before the last device would only have the thief come second last.
And a tail is compared only with the version from before it, so a thief may undo what the honest part of a long one had gained: in simulation a latecomer's 16 of 16 became none, and nothing was cut.
No fix is possible for that. Take a night in which a thief teaches labels for prompts that the fleet never has, and an honest latecomer then puts them right. The passes and the reports are the same as when the first is honest and the second a thief:
each finds its own labels best, and no other witness has such a prompt. Whatever kept the first one's labels in one night would release the thief's in the other.

**A failed attempt** for fleets that train one at a time. Any step with 20 times the usual error began a tail, whoever was at work. In simulation a thief that sent its true gradients was then cut off, and devices got 16 of 16.
But a step's length does not depend on its gradient's. The same thief, with gradients scaled down to five times the usual error, made no tail and left 0 of 16.
And an honest device's new label would begin a tail that lasts for the rest of such a night, so that a later cut would set aside every honest device since.

A restore in the middle of a tail used to forget that version. It is now kept, unless the backup lacks it or the head.

**Test.** `tests/ops/operator/test_spoilt_tail.py` with real servers, `tests/coordinator/test_tails.py` on the rules, and `tests/model/test_latecomer.py`, where what is open is expected to fail.

**Cost.** On a night with a tail, which is common in clusters of under a dozen devices, each witness measures one more version, and an evaluation set is marked twice. The store keeps that version until the verdict.
A cut sets aside the honest work in the tail too, and up to a few seconds of the fleet's before it. Two records and two messages have new fields.
