# 1780. After two changes of answers and an undone rollback, `leave-out` trains the middle answers

**Found by.** A model testing the fix of [1701](1701-leave-out-trained-some-old-answers.md).

**Showed.** Three nights each had other answers, and both changes were held and released. A rollback to the first was undone by one to the third. `rebase --earlier-answers leave-out` parked only the first night, in two runs of two.
Each device trained 196 middle answers beside 196 of the last, and the mixture was released with a loss of 0.93, and of 0.40. With no rollbacks both nights are parked, and the loss is 0.06.

**Cause.** A rollback that brings a withdrawn change back marks its own target as the change. `last_change` takes the third night's `is_change` for that mark, though the night is a change of its own.

It also forgot an unmeasured night that followed a withdrawn change, and a second rollback marked a night that had changed nothing, so `leave-out` parked new answers.

**Fix.** A rollback marks the change that it brings back, and not its target. The next rollback past that change takes the mark off. `is_change` thus has one meaning.

**Test.** `test_the_answers_between_two_changes_are_outdated_though_a_rollback_was_undone`, and the two after it. One tries every three rollbacks among four nights, whichever are changes.

**Cost.** A field in each review.
