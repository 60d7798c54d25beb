# 945. A log that has gone back within one night cannot be backed up at first

**Showed.** Blobs were in a folder. One node stopped in mid-night, and the other two disks were lost that night. `backup`, which is part of the cure for 737, refused.

**Found by.** A model testing the store.

**Cause.** The log's head version has been swept. A backup does without it only if a snapshot is ahead of the log, and none is.

**Open.** No fix was tried. The advice in the refusal works: roll back, and back up again.

**Test.** An expected failure in `tests/ops/operator/test_open_bugs.py`. It sets up the log and the blobs as the fault leaves them.
