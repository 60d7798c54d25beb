# 422. A task with dozens of labels joined one with short free answers

**Showed.** With 60 labels in 21 of 32 draws, and with 20 that came a night later in 40 of 40.

**Cause.** Free text is seldom like another task's, which counted for a free centre even if the run had labels. And every centre's repeats were allowed the error of a declared one's.

**Fix.** Both must be free text, and a centre's blur gives its error. The later task is parted in 40 of 40. With 60 labels, 2 of 32 draws still misplace some examples.

**Test.** `test_a_small_task_with_many_labels_is_parted_from_one_with_short_free_answers`, `test_labels_and_short_free_answers_of_the_same_form_are_two_tasks`.
