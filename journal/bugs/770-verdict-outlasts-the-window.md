# 770. The verdict outlasts the window by up to 15 minutes

**Showed.** Three devices finished and were switched off before the round closed. The task had an evaluation set, so it needed no votes. No verdict came within the window.

**Found by.** A model testing releases.

**Cause.** `has_heard_enough` looks at the window's end only once half of the panel has voted. Until then it waits for `coordinator.measure_s`, even if the evaluation set has given its verdict.

**Fix.** The wait ends with the window however few have voted. With no evaluation set the night is then `unmeasured`, and is judged with the next.

If the servers themselves are late, as after an outage, the window is lost already, and a verdict at once would only throw the votes away. Votes that decide then get 10 s, and as long again as the servers were late.

**Test.** `test_the_verdict_comes_within_the_window_though_no_device_votes`, with a set and without, and `test_devices_have_time_to_vote_after_an_outage_that_outlasts_the_window`.

**Cost.** A round that runs to its window's end leaves a tenth of the window, and at most five minutes, for half of the panel to vote. It had 15 minutes. A slower fleet's night is not released.
