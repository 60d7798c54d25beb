# 1281. A few examples beside or amid another task trained with their neighbours

**Found by.** The promise check. It was a known limit.

**Showed.** Ten examples amid 300 of another task were never cut off. With twenty, some were misplaced in 22 of 72 queues of fresh public text.

**Cause.** A cut was placed by the sketch of the answers and lengths alone, and a stretch needed 16 examples.

**Fix.** The prompts' exact tokens help to place a cut. A stretch of 8 is cut off if its prompts too differ from both neighbours'. Of 144 queues, ten amid 300 now go wrong in 16, and twenty in 11 ([the trials](../awkward-queues.md)).

**Cost.** About 1 MB more while a cut is placed.

**Left.** Under 8 examples in a row, and tasks that are alike in both prompts and answers.

**Test.** `test_ten_examples_amid_another_task_train_in_their_own_cluster`, `test_the_prompts_show_exactly_where_a_task_begins_inside_a_file`.
