# A thief that makes up labels spoils a night's tail

**Open.** [Bug 2's fixes](02-the-mean-left-out-late-work.md) caused it, and the second made it worse.

**Showed.** In simulation, 1% of the damage task's devices came last, and gave the fleet's prompts answers that the fleet never gives, up to their allowance. With the first fix, six such lies raised the held-out loss
by 0.01 to 1.1 among 100 devices, and by 0.00 to 2.0 among 400. With the second, the lie that had cost 0.08 among 100 costs 2.0, and the test's, which had failed, succeeds.

**Cause.** Such a gradient is as new to the fleet as that of a latecomer with labels of its own. Only the fleet's examples could tell which of the two harms them, and those are gone.

**Fix.** None that works. A reach of 2 stopped four of the six lies, and left the test's honest latecomer with none of its labels. Moving only the factor that reads a layer's input, or dividing by higher powers of
the inputs' correlations, slowed both alike. Bug 2's fix stays: it mends work that was lost in silence, a thief could already spoil a tail, and a night that is this much worse is for the release gate to hold.

**Test.** `tests/model/test_latecomer.py`: `test_a_thief_that_makes_up_a_label_in_the_tail_leaves_the_fleets`, expected to fail.

**Cost.** None.
