# 1781. `leave-out` parks an unlike task that was retired into one whose answers had changed

**Found by.** A model testing the fix of [1620](1620-a-rebase-trained-old-and-new-answers-together.md).

**Showed.** The answers of `damage` changed, and `chat` was then retired `--into` it. `rebase` said that the operator had overruled votes on both, and `leave-out` parked all 100 of a device's chats, in two runs of two. With no `--into` they are trained.
They are parked, not lost, but the manual's next step is `queue drop`.

**Cause.** `_outdated_before` takes a retired cluster to have done its heir's task, so that a twin's old answers are left out too. `retire --into` also joins unlike work. So that fix made this bug.

**Open.** No fix was tried, and the message is as it was. [The manual](../../docs/new-model.md) now says what is parked.

**Test.** `test_another_task_that_is_retired_into_one_after_its_change_has_no_old_answers`, expected to fail.
