# 212. A clone and its original put the same examples in two fingerprints

**Open.**

**Showed.** A device was cloned while it had untrained examples, and each copy sent a fingerprint of them, with noise of its own ([finding 18](../../docs/promise-runs.md)). An example is promised to enter only one.
With two, it is told from another 64% of the time, and not 59.9%.

**Found by.** The promise check.

**Cause.** Only a device's disk remembers which examples were in a fingerprint, and a clone has that memory as it was. Nothing tells it from its original after a restart.

**Fix.** None. These were considered, and none was built:

- Noise from a secret on the disk and the examples themselves. Copies with just the same examples would send the same bytes. But those that were seen had lines of their own too, and must then have other noise,
  or the difference of the two would give those lines' sum exactly. And whoever stole the disk could take the noise off.
- The coordinator could grant each name one new fingerprint at a time. But it holds them only in memory, and the copy that was refused would not know which examples the other had used.

**Test.** `test_an_example_enters_one_fingerprint_though_its_disk_is_cloned`, expected to fail.

**Cost.** None.
