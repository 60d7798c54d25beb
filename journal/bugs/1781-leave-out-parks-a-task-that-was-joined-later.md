# 1781. `leave-out` parks an unlike task that was retired into one whose answers had changed

**Found by.** A model testing the fix of [1620](1620-a-rebase-trained-old-and-new-answers-together.md).

**Showed.** The answers of `damage` changed, and `chat` was then retired `--into` it. `rebase` said that the operator had overruled votes on both, and `leave-out` parked all 100 of a device's chats, in two runs of two. With no `--into` they are trained.
They are parked, not lost, but the manual's next step is `queue drop`.

**Cause.** `_outdated_before` takes a retired cluster to have done its heir's task, so that a twin's old answers are left out too. `retire --into` also joins unlike work. So that fix made this bug.

**Fix.** `leave-out` does nothing until each such cluster is given to `--same-task` or `--other-task`, and the record of the rebase has the answer. The first refusal names only clusters that had a change of their own.

Going by whether the retirement came before the change was reasoned about, and not built. A twin with old answers can be retired late, and its examples would be trained with the new ones in silence.

**Test.** `test_another_task_that_is_retired_into_one_after_its_change_has_no_old_answers`, and the one after it.

**Cost.** Two options, and a question for each such cluster, even one that never trained. Unlike work that trained in the heir before its change is parked with the heir's, since a leg has only a cluster.
