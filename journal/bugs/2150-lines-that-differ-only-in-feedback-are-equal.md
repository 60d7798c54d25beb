# 2150. Lines that differed only in their feedback were taken for equal

**How it showed.** Two files had the same prompts and answers, and other verdicts. The second was taken for a copy, was not trained, and progress let it be deleted. Under `--files unique`, so was a correction of an answer that was saved.

**Cause.** A line's verdict and correction were no part of what it is known by.

**Fix.** A thumbs-down, a correction and an empty verdict change the low 24 bits of a followed line's digest. A thumbs-up changes none, since the same answer is trained. A reading of an earlier release is still found by that release's digests, and each of its saved rows then gets a copy with today's.

That alone would make each correction in place a rewrite, whose other lines are unsure. So a file whose earlier rows all agree with it, line by line, in the other 40 bits, keeps what was saved of them. This needs no new record, and holds after a wipe.

**Turned down.** Leaving feedback out of a reading's hash, and comparing it row by row, gives two files one row for two different lines. Carrying rows over between any two files would call an honest repeat in a second file saved.

**Found on the way.** A thumbs-down was reported as vanished when its file was deleted, though progress had allowed that. A batch that came again with other feedback replaced the texts that waited, and is now refused while it has them. Added rows keep their digests, since equal ones each count.

**Test.** The last seven in `tests/device/test_feedback.py`.
