# 1283. A spell of favourite labels was cut off, and trained with short free answers

**Found by.** It was what remained of bug 422.

**Showed.** With 60 labels beside short free answers, 2 of 32 draws misplaced 7 and 18 examples.

**Cause.** The clusters were right. Chance made a cut in one device's queue, and the short side had too few repeats to show that it had labels.

**Fix.** A cut is dropped if the prompts do not differ, and the longer side has the answers of over half of the shorter, and of all but 7 at most.

**Test.** `test_a_small_task_with_many_labels_is_parted_from_one_with_short_free_answers`.

**Cost.** None was measured.
