# 1079. A mended and rotated file was acknowledged twice

**Found by.** A model testing the fix of 1075.

**Showed.** The middle one of three broken lines was mended, and the file rotated: 425 of its 241 examples were saved. Another was parked for gaining a broken line at its end.

**Cause.** A run that is cut in two counted as more broken places, and so as a new file. Broken lines past the former end were counted. Any two equal lines cast doubt.

**Fix.** Broken lines themselves are counted, up to the former end. Only a repeat among the lines that have come casts doubt.

**Test.** `test_a_line_that_is_mended_among_other_broken_ones_has_no_repeating_line_trained_again`.

**Cost.** A file in doubt is read once more.
