# 1601. After a rebase, a device's few examples waited though their task was declared again

**Found by.** A model testing the operator's tools.

**Showed.** A device with 12 examples was refused each night as `too_few_examples`, and had no adapter.

**Cause.** They had spent their one vote, on a cluster that the rebase ended. The device knew that cluster only by its id.

**Fix.** It notes the clusters' names beside its votes. A vote for a cluster that is gone counts for the only one that now has its name. That reads no example, so it spends no privacy.

**Left, by design.** If the cluster had no name when the device last placed an example, they wait until there are 16, or the application names their task. A second vote would double their ε.

**Test.** `test_a_few_examples_follow_their_tasks_name_through_a_rebase_without_a_second_vote`.

**Cost.** A name that the operator gives to other work after a rebase takes those few examples, as it takes those that name it.
