# 930. After the upgrade, a saved table was not recognised

**Found by** a model testing the upgrade, and as 963 by one testing the inbox.

**How it showed.** One quoted cell of a CSV batch ended with a space. Given again after the upgrade, all 76 of its examples were acknowledged again.

**Cause.** The fix of bug 785 keeps that space, and a batch is known by the hash of its examples.

**Fix.** A batch is known by its examples as 0.2.0 read them, and is trained as they are read now.

**Test.** `test_a_batch_that_now_reads_otherwise_is_still_the_same_batch`.

**Cost.** A record that is read with `--field` is parsed once more as it is added.
