# 187. A cluster that spoilt work founded is released on its first night

**A limit**: [it needs the operator's word](../two-decisions.md#a-cluster-that-spoilt-work-founds). Until then no device gives up a better `adapter` for it. What follows is from before.

**Showed.** Scripted devices that had an adapter, and had lost their held-back examples, founded a cluster with wrong, shuffled or constant labels. It was released at once.
In their own cluster the same night is `unmeasured`, and shuffled or constant labels stay so. Wrong labels with wholly rewritten prompts are released too.
The devices keep their adapter on that night, and for as long as the labels are noise. But `export`, `ask` and a device that had no adapter get the new release. An evaluation set stops it.

**Found by.** A review of the tests that the fixes had changed.

**Cause.** The fix for [bug 93](93-a-stand-in-was-worse-than-the-base-model.md) judges every first version on its own night alone, and protects each device in place of the cluster.
Devices with no earlier examples had needed two nights that agree, since [bug 27](27-wrong-labels-founded-a-cluster.md). Rewritten prompts never did.

**Fix.** Two nights must agree again, but only where the devices that had the old adapter are most of the new cluster's, most of those cannot say that their prompts are new, and it has no name.
In bug 93 they were two among newcomers.

**Test.** `test_devices_that_have_lost_their_earlier_examples_found_no_new_task`. `test_wrong_labels_whose_prompts_are_wholly_rewritten_are_not_released_as_a_new_task` is expected to fail.

**Cost.** An undeclared task that is taken up by devices with under six held-back examples is released on its second night, which is when they would have moved to it.

**An attempt that was not kept.** To ask for new answers too, and not only new prompts, stops the rewritten labels on their first night. But an honest new task whose answers share words with the old one's
[reports just the same](127-a-new-task-came-a-night-late.md), and lost its first night's release too, which five tests require. Rewritten prompts with made-up answers would still have passed.
