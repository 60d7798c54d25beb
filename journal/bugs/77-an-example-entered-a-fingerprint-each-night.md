# 77. Under a dated chat template, an example entered a fingerprint on each night

**Showed.** With a template that prints today's date, the same waiting examples gave other bytes the next night, so their noise could be
averaged away. Another token limit, or another rule for replacing secrets, did the same.

**Found by.** The review of `850ef65`.

**Cause.** A device knew the examples that it had described by a hash of their tokens.

**Fix.** It knows them by the digest of their lines, as the inventory does.

**Test.** `test_an_example_enters_no_second_fingerprint_when_its_tokens_change`.

**Cost.** Eight bytes of memory for each queued example.
