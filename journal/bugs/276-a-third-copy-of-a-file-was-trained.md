# 276. A file's lines were trained again from its second copy

**Showed.** Two files each had new lines and then all of an earlier file. The first's copy was unsure, and the second's was trained again: in 20 of 158 simulated histories with such files.

**Found by.** A tester of devices, in a simulation.

**Cause.** A file's opening was looked for in one other place only.

**Fix.** Where a whole file is found in another, its new lines there are unsure if they are sure anywhere else. This comes after the other rules, so it only adds doubts, and leaves each line sure in one place. No such history then trained a line twice.

**An attempt that failed.** Doubting those copies among the twins hid them from the rule for near copies, which then missed the rest of a longer copy.

**Test.** `test_a_file_that_several_others_end_with_is_trained_once`.

**Cost.** If the same work was honestly done three times, the third is now unsure, like the second.
