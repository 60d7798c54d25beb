# 245. The smaller of a pair was given an adapter that failed it, with no notice

**Open** in part: its labels can still be forgotten.

**Showed.** Two honest devices with different labels shared a cluster, since `discover_tasks` was off. One had 1,200 examples and the other 300. The night was released, the smaller got 0 of 32 right with the adapter that it
fetched, and nothing said so. That was so in two nights of two with real servers, in one where it had 60, and in one where it gave the same prompts other answers.

**Found by.** Someone who tested other fixes. Which one was not recorded.

**Cause.** There are two. A device [is named](38-a-small-task-was-failed-in-silence.md) if a release does far worse on it than on the median device, and the median of two was their mean. So it hid behind its own loss, as did two of four.

And its labels were forgotten. Passes are meant to be in proportion to what each device has, so that all finish together. But a first leg is planned before the others are counted, as if its device were alone.
The smaller took 16 examples a pass and had finished after 19 steps. The larger went on alone for 60.

**Fix.** The median is the lower of the middle two. The device is then named in `status` and warned in its log, and is not given a release that fits its answers no better to their own prompts than to others.
One that holds back under four examples is still not named.

The forgetting is not mended. With the smaller's passes forced to 4 examples, or to the 8 that a full count gives, both devices got 32 of 32 in three nights of three each. But the first caller cannot be sized by devices that have not
called, and they call up to `idle_call_s` apart, or hours. To wait for them, or to shorten every first leg, would change every night, and was not tried.

**Test.** `test_nor_does_half_of_a_small_cluster_hide_behind_the_other_half`. What is left is shown by `test_the_labels_of_a_small_device_that_finishes_early_outlast_a_larger_ones_night`, expected to fail.

**Cost.** One of two that reports no loss can have the other named, if that one's lesson is half learnt.
