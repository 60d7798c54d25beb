# 235. A device of two tasks that lost its disk was handed a lower number than it had had

**Open** in part: the fix can give a bystander a ticket under a lower number than its application has just fetched.

**Showed.** A device fetched version 221 of one task and 233 of another, lost its disk, and fetched both again: 221 after 233. The weights were the right ones.
The check of promise 2 allows no lower number, to train or to use, even after a lost disk.

**Found by.** The test suite: `test_the_promises_hold_through_the_real_commands`.

**Cause.** Only the device knew what it had fetched. Since [bug 190's fix](190-a-wiped-device-fetched-only-one-tasks-release.md) it fetches each of its tasks' releases again.

**Fix.** The ledger notes the clusters that a device has trained in. When it joins again, it counts as having had the latest of their releases, and if one is earlier, every live release gets the same new number.
A close puts each night's version above every release.

**What is left.** A tester of the fix stopped a one-task device in mid-round, had another join again, and ran `fleettune fetch` on the first. That took the release as 80, and its next ticket was of 77. The weights were the right ones.
Only the device's own program notes what it has fetched. No fix was tried. `test_nor_has_a_bystander_one_after_its_application_has_fetched_that` is expected to fail.

**Test.** `tests/coordinator/test_rejoining.py`.

**Cost.** One more field for each device in the ledger.
An old copy of a disk, with its keys, does not join again, and so may still fetch two releases in that order. So may a device that joins while verdicts are awaited, if one is then `unmeasured`. Neither is older than what it has trained on.
