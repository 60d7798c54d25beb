# 92. A spoilt night took one device to another task's adapter

**Showed.** One device of seven wrote its labels in capitals for a day. Too few to found a cluster, it trained in the nearest, whose
release had a loss of 46 on its answers. It was given that release, in silence, and fell from 100% to 0%.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** Only versions were judged. A device's link followed it to any cluster that had a release.

A first fix turned away a device whose answers the release did not know. Wrong answers that it did know, such as a twin's, still moved the device,
past its task's evaluation set. So did any, if the device was not drawn to measure.

**Fix.** The default is turned round: a device keeps its adapter until a verdict moves it. It measures the other cluster's version against the release that it uses,
on its earlier examples too, and moves at once only if that does its earlier work as well or it has plainly taken up a known task. Otherwise it takes a second night
running, as a whole cluster's change does. With the same prompts and an evaluation set on its task, it takes `fleettune release`.

**Test.** `tests/coordinator/test_handover.py`.

**Cost.** A field in `Review`, `Cluster` and `Measuring`. A device that truly changes to a twin task has its adapter a night later, or at the operator's word if
its old task has an evaluation set. So does one that changes to any task with under six held-back examples, or cannot measure.
The same wrong answers on two nights, with no evaluation set, are [108](108-the-same-wrong-labels-on-two-nights.md).

**Holes in that fix.** `tests/coordinator/test_stranding.py` shows each.

- A night on which the release was withheld from a device made the ledger forget that it waited. It then moved past its evaluation set. It now waits on.
- A cluster whose devices had all trained elsewhere for four rounds retired itself, which sent them past its evaluation set too. It now lives while a device uses its adapter.
- In a cluster of thousands, a device that had changed task, or was withheld, waited until it happened to be drawn. Up to about 256 of those are now asked as well, without a vote.
- A device that never measures, as with a spent cap or `held_back = 0`, could never leave a task with an evaluation set. It now leaves on its second night, for a task that the operator
  has named or given a set. So two nights of exactly a named twin's answers move such a device, since nothing that it sends can tell them from a change of task.
