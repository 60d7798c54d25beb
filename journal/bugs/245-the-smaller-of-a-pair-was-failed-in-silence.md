# 245. The smaller of a pair was given an adapter that failed it, with no notice

**Mended** in 0.2.0, by [company](../company.md). The smaller of a pair rehearses while the larger trains, if it stays on. What follows is of 0.1.0.

**Showed.** Two honest devices with different labels shared a cluster, since `discover_tasks` was off. One had 1,200 examples and the other 300. The night was released, the smaller got 0 of 32 right with the adapter that it
fetched, and nothing said so. That was so in two nights of two with real servers, in one where it had 60, and in one where it gave the same prompts other answers.

**Found by.** Someone who tested other fixes. Which one was not recorded.

**Cause.** There are two. A device [is named](38-a-small-task-was-failed-in-silence.md) if a release does far worse on it than on the median device, and the median of two was their mean. So it hid behind its own loss, as did two of four.

And its labels were forgotten. Passes are meant to be in proportion to what each device has, so that all finish together. But a first leg is planned before the others are counted, as if its device were alone.
The smaller took 16 examples a pass and had finished after 19 steps. The larger went on alone for 60.

**Fix.** The median is the lower of the middle two. The device is then named in `status` and warned in its log, and is not given a release that fits its answers no better to their own prompts than to others.
One that holds back under four examples is still not named.

**The second fix.** A cluster of up to 16 devices begins its first legs only once the whole fleet has been counted, or every device that was waiting has had time to hear of the round. The smaller then takes 8 examples a pass, and they begin together.
With real servers it got 32 of 32 in seven nights of eight, and none in the other. Just before, it got none in three nights of four, and 23 in the other.

**Still open.** Nobody can wait for a device that is switched on an hour later. And the larger one's passes cannot exceed `recipe.batch`, so it still has half of its night to itself, which is probably what spoilt that one night.
To shrink the others' passes until they last as long as its own was left out: one false claim would then make every device of a small cluster take passes of one example, and miss the window.

**Failed attempts.** These changed the steps of a larger device that comes once the smaller has gone, in simulation, on two seeds. With each, a label of the smaller was lost before the larger had all of its own.

| The larger one's steps | The smaller's labels right, of 16 |
| --- | --- |
| As they are | 0 |
| By the correlations from when it came | 0 |
| In the cautious direction, at the usual length | 0 to 2 |
| Shorter once they are answered well | 0 to 9 |
| Wholly cautious, as a latecomer's are, at a small cluster's length or a large one's | 9 |

The last would also hold every device but the first to the cautious reach, in a fleet that trains one at a time.

**Test.** `test_nor_does_half_of_a_small_cluster_hide_behind_the_other_half`, and `test_a_small_clusters_first_caller_is_not_planned_for_as_if_it_were_alone`. What is left is shown by `test_the_labels_of_a_small_device_that_finishes_early_outlast_a_larger_ones_night`, expected to fail.

**Cost.** One of two that reports no loss can have the other named, if that one's lesson is half learnt.
A small cluster's night begins when the fleet's last device has called. If one is switched off, that is 20 s after the opening as shipped, 40 s with a schedule, and never over a fiftieth of the window. Any cluster's first callers may wait half a second for a count.
