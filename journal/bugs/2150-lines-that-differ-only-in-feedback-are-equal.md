# 2150. Lines that differed only in their feedback were taken for equal

**How it showed.** Two files had the same prompts and answers, and other verdicts. The second was taken for a copy, was not trained, and progress let it be deleted. Under `--files unique`, so was a correction of an answer that was saved.

**Cause.** A line's verdict and correction were no part of what it is known by.

**Fix.** A thumbs-down, a correction and an empty verdict change the low 24 bits of a followed line's digest. A thumbs-up changes none, since the same answer is trained. A reading of an earlier release is still found by that release's digests, and each of its saved rows then gets a copy with today's.

That alone would make each correction in place a rewrite, whose other lines are unsure. So each reading also has a hash of the other 40 bits of its lines, which is in the list. A file that begins with its own earlier reading by that hash keeps what was saved of it. If the reading is another file's, and that has gone, it may have been rated and then rotated, so the device asks.

**Wrong guess.** The first fix (f7d3e326) compared a family's rows with the file, and needed no record. Once the property test edited feedback too, 2 of 8 histories under `append` trained lines twice: unsure lines have no rows, and a rotation joins two files' families. With the hash, none of 48 did.

**Turned down.** Leaving feedback out of a reading's hash, and comparing it row by row, gives two files one row for two different lines. Carrying rows over between any two files would call an honest repeat in a second file saved.

**Found on the way.** A thumbs-down was reported as vanished when its file was deleted, though progress had allowed that. A batch that came again with other feedback replaced the texts that waited, and is now refused while it has them. Added rows keep their digests, since equal ones each count.

**Test.** The last eight in `tests/device/test_feedback.py`, and three scenarios of `test_lines_at_random.py`.
