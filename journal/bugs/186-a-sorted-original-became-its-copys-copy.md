# 186. A part-trained file that was sorted became a copy of its own copy

**Showed.** 20 of 200 lines were saved, and a copy of their file was unsure. The original was then sorted, and its other 180 lines became unsure too.

**Found by.** A tester of the fix for near copies.

**Cause.** Scattered matches were sought only for settled lines. Untrained ones that had moved were met as new, after the copy.

**Fix.** An untrained line that has only moved is not doubted as a copy.

**Test.** `test_a_part_trained_file_is_trained_to_its_end_though_it_is_sorted_beside_its_copy`.

**Cost.** One more pass over the digests on a night with new lines.
