# 1905. One equal line hid the loss of an untrained file

**Found by.** A model testing the fix of bug 1760.

**Showed.** 150 lines were deleted untrained, and none was called vanished, since the next day's file began by chance with the last of them.

**Cause.** The two were linked for that one line, and any equal line of the new file then counted as a former one that lives on.

**Fix.** Only the linked part counts. Since 1900, common lines make no link. Settling such a file's unsure lines still widens the link to all that it then has.

**Test.** `test_a_new_file_that_begins_with_the_last_line_of_an_untrained_one_hides_the_loss_of_no_other`.

**Cost.** An untrained line that comes back only after its rewritten file was settled is also called vanished.
