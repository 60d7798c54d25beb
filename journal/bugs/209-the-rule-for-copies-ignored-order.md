# 209. The rule for copies ignored order, and took a list's days for copies

**Showed.** A copy with every twelfth answer corrected was trained again whole, in silence. And after one day that had all 300 items of a stock, no later day's 30 were trained: they were unsure.

**Found by.** A tester of [the fix](200-honest-repeats-were-taken-for-a-copy.md) that caused both.

**Cause.** That rule looked only at how much of one file was in another.

**Fix.** Long runs in the original's order make a copy too. Lines that are out of order make one only if they are a quarter of the lines that they came among: the other file's old ones, or its new ones.
At first that was the whole file, and the same tester found a day's file trained twice beside a sorted export of all days.

**Test.** `tests/device/test_inventory.py`: `test_a_days_lines_are_trained_once_though_a_sorted_export_of_all_days_has_them_too`, `test_only_what_is_new_is_trained_of_an_edited_copy_in_the_same_order` and `test_each_days_part_of_a_list_is_trained_after_a_day_that_had_all_of_it`.

**Cost.** A small, shuffled part of a saved file [is trained again](177-a-part-of-a-file-among-new-lines-is-trained-again.md). Days that go through a list in its own order, or through over a quarter of it, can still be unsure after a full one, which `status` says.
