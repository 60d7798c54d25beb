# 1302. A `restart` voided a young leg

**Found by.** A model testing the operator's commands saw it once, with a leg of one step.

**Showed.** The leg was refused with `leg_void`, against promise F12. Its examples were trained in the next.

**Cause.** A stopping aggregator drops the steps that it has not published, and devices take them again. But a stopping split server let any leg that had stepped only close, though none of its steps was stored.

**Fix.** It ends a leg only once a step of it is stored.

**Test.** `test_a_restart_loses_no_leg_whose_only_step_went_with_its_aggregator`. It failed once in 75 runs, after one of its waits of 300 s, and that output was not kept. A split server that failed to start would look so, and the test now names one.

**Cost.** A drain can last until the next version, which is at most 40 s away.

**A second way.** A leg was also voided if it closed by itself, with nothing stored, just as its aggregator stopped. `Close` now sends such a device back to its first step, and it takes its passes again.
`test_a_restart_loses_no_leg_that_is_closing_with_nothing_stored` was expected to fail, and passes.

**Left.** By reading, a leg that finds no quorum on a draining server is still voided. Its examples are saved in the next leg.
