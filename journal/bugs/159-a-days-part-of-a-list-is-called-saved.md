# 159. A day's part of a list is called saved if its file replaces the day before's

**Open.**

**Showed.** Each day's file had 60 of 100 items, once each, and replaced the last. The lines that an earlier day also had were called saved, and not trained.

**Found by.** The author of the second fix for near copies.

**Cause.** No line repeats within a file, so no repeats are usual. A file that was filtered, sorted and added to gives the very same digests, and must not be trained again.

**Fix.** None is possible from content alone. An `"id"` on each line tells the two apart.

**Test.** `test_a_days_part_of_a_list_is_trained_though_its_file_replaces_the_day_befores`, a strict expected failure.
