# 301. The inbox took a file that was being written

**Showed.** A file that was written straight into the inbox could be added as far as it went, and deleted. Its later lines were lost. One too large for the queue held up all others, and one of an unknown kind was not reported.

**Found by.** Reading the code.

**Fix.** A file that is empty, open for writing or growing is left. The kernel tells only its owner and root that it is open, so another user must still rename.

**Test.** `test_a_file_that_is_written_straight_into_the_inbox_is_taken_whole`.
