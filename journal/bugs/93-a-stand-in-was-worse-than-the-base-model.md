# 93. A new cluster's stand-in is worse than the base model

**Showed.** Two small devices of one task trained a night in another task's cluster. When their task founded its own, its versions were `unmeasured` for two nights, though far better. So the other task's release was served for it, with a loss of 5.26 against the base model's 4.28, and a device that had no adapter fetched that.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** Until a cluster has a release, that of the one it was founded from stands in, so that a spoilt night takes no adapter away. Devices measure it and the base model, but only the new version is judged.

And the first version waited because too few of its devices had come from the other cluster to judge it on their earlier examples, yet enough to deny it the excuse of new work.

**Fix.** Which cluster a device trains in no longer decides which adapter it uses: a verdict does, [for each device](92-a-spoilt-night-took-a-device-to-another-task.md).
So a first version needs no excuse, and the rule about new work has left `judging.py`. The stand-in goes only to devices that were using it,
and is withdrawn once devices measure that the base model is better. Any other device that asks gets the base model, as an adapter that does nothing.

**Test.** `test_a_stand_in_that_is_worse_than_the_base_model_is_not_served`, the last two tests of `tests/coordinator/test_handover.py`, and
`test_a_device_that_asks_for_a_stand_in_which_it_was_not_using_gets_the_base_model`.

**Cost.** A field in `Review` and in `AdapterReply`. A new device does without a stand-in that might have helped it. `ask` and `export` of a cluster
whose stand-in is withdrawn fail until its first release, and they still give a stand-in that no device has measured.
