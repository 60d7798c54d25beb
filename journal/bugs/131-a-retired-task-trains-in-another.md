# 131. Retiring a task's only cluster puts its devices in another task's

**Open.**

**Showed.** After `fleettune retire` of a sound cluster, its task's examples trained in the nearest. That breaks the promises that each task trains in its own cluster, and that unrelated tasks are not united.

**Found by.** The promise check.

**Cause.** It is what the command is for: the nearest takes the retired one's centres, so that it is [not founded again](41-declaring-a-task-undid-a-retirement.md).

**No fix.** The task's next examples can train in a cluster of their own, in another, or nowhere. The first undoes the retirement, the second is this, and the third leaves them
untrained for good. Nor can the command be refused for tasks that differ, since joining groups that fingerprints tell apart, such as depots with no label in common, is its use.
What could be mended is the harm. The devices now [keep the retired cluster's adapter](92-a-spoilt-night-took-a-device-to-another-task.md) until they measure that the other's is no worse.

**Failed attempts.** The command retired such a cluster with no heir, and its devices founded a new one. In a stormy night of the promise check no example went astray.
But the new cluster began from another task's adapter, and was measured against the retired one's, which had had two nights: 0.81 against 0.51. So it was held, and its night's examples were set aside. That trades this bug for lost work. Such a night is [no longer held](181-a-retired-clusters-successor-was-held-for-good.md), but the retirement would still be undone.

Then the command refused a cluster with devices, unless the operator named its heir. That broke what the documents promise of `retire`, and the cases of bugs [27](27-wrong-labels-founded-a-cluster.md) and 41,
which retire such a cluster to take a bad adapter off its devices, and to join two unlike groups. It was undone.

No third try was made, since the two demands contradict each other on one input. Bug 41's case retires the only cluster of one of two unrelated tasks, and requires that their devices then share a cluster.
This bug's test does the same, and requires that they do not.

**Test.** `tests/coordinator/test_retiring.py`, expected to fail. `test_the_devices_of_a_retired_cluster_keep_its_adapter_until_another_is_as_good` shows the rest.

**Cost.** None.
