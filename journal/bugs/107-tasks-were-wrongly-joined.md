# 107. Tasks that look alike were wrongly joined

**Open**, in part.

**Showed.** On `workload --text` with nothing declared, `subject` shared `genus`'s cluster, and in some seeds `category` did too. On `--code`,
Python and C share one. Simulated on 120 devices of 120 examples, six seeds of `--text` trained 17% of their examples in another task's cluster.

**Cause.** Short labels and short free answers are near in form, and a labelling task's rare labels passed for another task's free text. A
device whose depot favours other labels than any centre was as far from its own task as from the next.

**Fix.** Nearness no longer joins a centre whose answers repeat to one whose answers do not. Rare answers overlap a centre only if it could be
their mean. A device makes little of the ways in which its own examples vary ([33](33-declared-twins-were-not-parted.md)). Those six seeds now misplace 6%.
On six more nothing was gained at first (13% both ways), since a centre that blended two tasks joined them; so a centre is judged with those that
it overlaps. On eight seeds that no rule was chosen on, 8% are misplaced against 12%, and three find all four tasks, where none did.

Python and C are 0.16 apart and depots of one task up to 0.14, so no distance parts the first without cutting up the second. Declared from twenty
examples each, they are told apart. A device that a shared adapter fails [is named](38-a-small-task-was-failed-in-silence.md).

**Test.** `test_labels_and_short_free_answers_of_the_same_form_are_two_tasks`. What is left is shown by
`test_two_small_tasks_of_one_form_each_get_a_cluster`, an expected failure.

**Cost.** A task of free text in which some depots give only stock answers may be taken for two.
