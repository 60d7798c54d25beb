# 145. A thief that makes up labels spoils a night's tail

**Open.** [Bug 2's fixes](02-the-mean-left-out-late-work.md) caused it, and the second made it worse.

**Showed.** In simulation, 1% of the damage task's devices came last, and gave the fleet's prompts answers that the fleet never gives, up to their allowance. With the first fix, six such lies raised the held-out loss
by 0.01 to 1.1 among 100 devices, and by 0.00 to 2.0 among 400. With the second, the lie that had cost 0.08 among 100 costs 2.0, and the test's, which had failed, succeeds.

With real servers and the gate as shipped, one thief with 480 examples came after 40 devices of 120. Every night was released, and none held. These are the right answers of 64 that devices then got, in one run each:

| The lie | First fix | Second fix |
| --- | --- | --- |
| "hazard cage", on a first night | 64 | 34 |
| The same, on a second night | 64 | 64 |
| "drying line", half of a true label, on a first night | 50 | not run; 7 of 16 with either in simulation |

So **a spoilt adapter reaches devices**, with either fix: a first release has only the base model to beat. Of six lies in simulation, one worked before the second fix, and five work now.

**Found by.** The author of bug 2's second fix.

**Cause.** Such a gradient is as new to the fleet as that of a latecomer with labels of its own. Only the fleet's examples could tell which of the two harms them, and those are gone.

**Fix.** None that works. A reach of 2 stopped four of the six lies, and left the test's honest latecomer with none of its labels. Moving only the factor that reads a layer's input, or dividing by higher powers of
the inputs' correlations, slowed both alike. Keeping that factor wholly out of the larger half of the inputs' directions, and the other factor still, came nearest. At a reach of 16 the latecomer got all its labels and one lie failed,
but "drying line" still left 11 of 16. At 22 both lies worked, and at 8 nothing was taught.

Bug 2's fix stays, because the old bugs were worse. They lost honest work in silence with no thief at all, and let eight thieves among 400 devices do more harm. And undoing it would not stop a thief, who chooses the lie.

Not tried: have the witnesses also measure the last version from before the tail, and release that one if the tail has made it worse, setting only the tail's examples aside. They hold the examples that can tell.

**Test.** `tests/model/test_latecomer.py`: `test_a_thief_that_makes_up_a_label_in_the_tail_leaves_the_fleets`, expected to fail.

**Cost.** None.
