# 1760. A file that is trimmed and then rotated is trained again

**Found by.** The last promise check, seed 70909.

**Showed.** An application erased the oldest half of a saved file and appended to it. It was rotated before the device read it again. 296 of its old lines were acknowledged a second time, and five held-back ones were trained. The device's log said that they equalled lines of other files. Nothing was lost, and no disk was.

**Cause.** Under `--files append` equal lines are doubted only under the same path, and a file is otherwise known by its beginning. This one had lost both.

**Fix.** None was tried. Left to try: doubt a new file that begins with the whole end of one that has just gone.

**Test.** `test_the_saved_lines_of_a_trimmed_file_are_not_trained_again[day.jsonl.1]` is expected to fail.
