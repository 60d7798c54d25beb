# 107. Tasks that look alike were wrongly joined

**A limit**: it needs the operator's word. Tasks that look alike cost little to share, and [loss cannot count tasks](../census.md). Once they are declared, devices are placed among them by loss.

**Showed.** On `workload --text` with nothing declared, `subject` shared `genus`'s cluster, and in some seeds `category` did too. On `--code`,
Python and C share one. Simulated on 120 devices of 120 examples, six seeds of `--text` trained 17% of their examples in another task's cluster.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** Short labels and short free answers are near in form, and a labelling task's rare labels passed for another task's free text. A
device whose depot favours other labels than any centre was as far from its own task as from the next.

**Fix.** Nearness no longer joins a centre whose answers repeat to one whose answers do not. Rare answers overlap a centre only if it could be
their mean. A device makes little of the ways in which its own examples vary ([33](33-declared-twins-were-not-parted.md)). Those six seeds now misplace 6%.
On six more nothing was gained at first (13% both ways), since a centre that blended two tasks joined them; so a centre is judged with those that
it overlaps. On eight seeds that no rule was chosen on, 8% are misplaced against 12%, and three find all four tasks, where none did.

Python and C are 0.16 apart and depots of one task up to 0.14, so no distance parts the first without cutting up the second. Declared from twenty
examples each, they are told apart. A device that a shared adapter fails [is named](38-a-small-task-was-failed-in-silence.md).

**Second fix.** The true means of `subject` and `genus` are only 0.14 apart, but in a hand of 16 examples about half of `subject`'s answers repeat, and one in a
hundred of `genus`'s. The fingerprint now counts that, as part of the form and under the same guarantee, and the rule about centres whose answers repeat is gone. Rare
answers overlap a centre only if they repeat no more than its do. An overlap takes 30% of the devices and not 20%, and a favourite a cosine of 0.44 and not 0.48.
On sixteen seeds of `--text` that nothing was chosen on, simulated:

| | Examples in another task's cluster | Tasks without a cluster, of 64 | Tasks cut in two |
| --- | --- | --- | --- |
| Before | 7.8% | 10 | 0 |
| After | 0.8% | 0 | 1 |

On the sixteen that the rules were chosen on, 7.3% became 2.1%, 6 became 1, and one was cut both times. `subject` and `category` share some labels, and can still be joined by them.

**A hole in it.** With real servers, 30 devices of `--text` put `genus`, `subject` and `category` into one cluster. Three `subject` devices had no centre yet, were nearest
to `genus`'s, and had a favourite of `category`'s. Devices at work do not call, so those three were all that was heard of that centre, and they joined the two. A device whose answers repeat far more than
its nearest centre's now reports no overlap (`test_a_third_tasks_devices_do_not_join_labels_to_the_free_answers_that_they_are_nearest`). Small fleets still join tasks: with 24 devices of 80 examples that
called in waves, 12 of 48 tasks had no cluster of their own on the second night.

**Attempts that failed.** Choosing a centre by its labels too gained too little to keep. Tighter distances (0.13 for near, 0.11 and 0.08 for a cut) parted Python from C in
seven fleets of eight, where a quarter of the examples had been misplaced. But in eight fleets of three other tasks of real text they made ten clusters too many, against two.
Looking for twins with five devices a side, and not twelve, found those of six devices in 11 fleets of 16, and cut one task in two in 1 of 32. A task in pieces learns
little and nothing unites it, so neither was kept.

**Test.** `test_twins_on_a_few_devices_share_a_cluster_until_they_are_declared`, and `test_a_small_task_with_many_labels_is_parted_from_one_with_short_free_answers`, of which one fleet with 60 labels is an expected failure.

**Cost.** A fingerprint and a centre are two bytes longer, and the form and the labels have 7% more noise. A small labelling task that used to hide in another's
cluster can now be cut in two. A task of free text in which some depots give only stock answers may be taken for two.
