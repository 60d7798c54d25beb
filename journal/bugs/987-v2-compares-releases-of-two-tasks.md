# 987. The promise check's V2 compares the releases of two tasks

**Found by** the promise check, seed 10901.

**How it showed.** A device fetched version 390 of one task, got an old disk, and fetched version 378 of another. It had trained on no version after 361. V2 was flagged, and R8 too, since `audit` saw no breach.

**Cause.** `versions_forward` orders all that a device is handed. V2 and `audit` order a release only after what the device has trained on, and after that task's earlier releases.

**Fix.** The product kept the promise. The check now compares every two versions that a device was handed, and excuses only two releases of different tasks.

**Test.** `test_the_only_older_version_that_is_no_breach_is_a_release_after_another_tasks_release`.
