# 1446. A depot with long labels of its own is taken for another task

**Found by.** A model testing placement. It was a known issue without a number.

**Showed.** A depot of 60 examples, whose two labels no other depot has and are twice as long as the task's, waits and then founds a cluster.

**Cause.** In labels and in lengths it is as unlike its task as another task is.

**Fix.** None. A new labelling task on the same kind of prompt sends the same fingerprint, so only the user's word parts the two.

**Test.** `test_a_depot_whose_labels_are_also_words_of_its_prompts_trains_with_its_task[twice as long]` is expected to fail.

**Since 0.4.0.** The depot's work waits, and `status` asks for its task. The expected failure now asserts that question.
