# 1567. One objector's old disk ended its objection

**Showed.** Two devices of ten objected to a night. One got back a state folder from before its own labels, and voted on common examples. The ruinous weights were released.

**Found by.** A model testing the fix of 1407.

**Cause.** A vote on any night up to that of the objection ended it, also one from before the harmed examples.

**Fix.** The review records, for each objector, the night whose examples showed the harm. Only a vote on that night ends the objection.

**Test.** `test_an_old_disk_that_lacks_the_ruined_examples_does_not_end_an_objection`.

**Cost.** A field in the review. Once a device has erased that night's examples, its objection stands until the operator releases, rolls back or revokes.
