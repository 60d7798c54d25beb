# 235. A device of two tasks that lost its disk was handed a lower number than it had had

**Showed.** A device fetched version 221 of one task and 233 of another, lost its disk, and fetched both again: 221 after 233. The weights were the right ones.
The check of promise 2 allows no lower number, to train or to use, even after a lost disk.
After the first fix, `fleettune fetch` on a bystander took a release as 80, and its next ticket was of 77. `audit` did not see that.

**Found by.** The test suite: `test_the_promises_hold_through_the_real_commands`. The second, a tester of the first fix.

**Cause.** Only the device knew what it had fetched, and only what its own program had. Since [bug 190's fix](190-a-wiped-device-fetched-only-one-tasks-release.md) it fetches each of its tasks' releases again.

**Fix.** The ledger takes it that any device may have fetched any release. So it gives no ticket under a lower number than the highest release's, a close puts each night's version above them all,
and [they get one new number](215-a-device-that-joined-again-was-refused-a-release.md) when a device joins again. `audit` compares each ticket with what the device had fetched.

**Test.** `tests/coordinator/test_rejoining.py` and `test_numbers_at_random.py`.

**Cost.** In a fleet of several tasks, a night's first tickets of most clusters are refused once while the head is renumbered: a few records, and one more check-in for those devices.
An application that asks for its tasks in another order than their releases' gets them in that order. So may an old copy of a disk, which does not join again. Neither is older than what the device has trained on.
