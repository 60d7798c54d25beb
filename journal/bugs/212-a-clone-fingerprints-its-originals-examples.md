# 212. A clone and its original put the same examples in two fingerprints

**Open** in part: examples that are not saved yet when the second disk calls.

**Showed.** A device was cloned while it had untrained examples, and each copy sent a fingerprint of them, with noise of its own ([finding 18](../promise-runs.md)). An example is promised to enter only one.
With two, it is told from another 64% of the time, and not 59.9%.

**Found by.** The promise check.

**Cause.** Only a device's disk remembers which examples were in a fingerprint, and a clone has that memory as it was. Nothing tells it from its original after a restart.

**It was wider than that.** A disk made its fingerprint before a coordinator had told it that it was behind. So a wiped or old one described again up to 512 examples that were long saved, if their files were still there.

**Fix.** `Hello` gives the ledger's position. A disk that is behind it sends its last fingerprint again, or a blank one, until the bookmark has shown what is saved.

**Failed attempt** at the rest. The noise was drawn from a secret and the examples themselves, so that two copies with the same examples sent the same bytes. With one line more on either, as the clones that were seen had, the shared examples
were in two fingerprints as before: the noise must then differ, or the difference would give that line exactly. And it made a worse leak. Someone who knew one copy's examples told from equal bytes which example the other had, 50 times of 50. It was not kept.

Giving each example a keyed share of the noise fails likewise: two sums that differ by one line then give that line with only its own share. That was not built.

The coordinator could grant each name one new fingerprint at a time. But the copy that was refused would not know which examples the other had used, and could describe none of those that it has.
A new task on it would then never be found, and the ledger would need a record for each fingerprint. That was not built.

**Test.** `test_a_disk_that_is_behind_puts_no_saved_example_in_a_second_fingerprint`. `test_an_example_enters_one_fingerprint_though_its_disk_is_cloned` is expected to fail.

**Cost.** One more field in `HelloReply`.
