# 82. A device tired of waiting for its task's cluster, and trained in another's

**Showed.** On a first night with faults, three updates of 69 put 864 examples into another task's cluster. On one where two devices were on
45 seconds before the rest, 1,392 examples went there. Both tasks got their own clusters seconds later.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** A device that fitted no cluster waited for a fixed time. That ran out while the devices that would found the cluster with it were
paused, or while the store could record nothing. It then waited no more, even when a centre had been proposed for it.

**Fix.** Its waits do not count while the round awaits enough unheard or paused devices to found a cluster with it, nor while a silent ledger
cannot take its report. They begin again when a centre is first proposed for it. Its report is now recorded, so such devices do not wait for
each other, and `status` no longer calls it unheard. A first attempt let every such device wait long, and so a fleet's first caller waited
beside its own blurred centre. Only one that is further from every cluster than noise explains does so now.

**What was left.** A task that only one device did, or whose other devices came over a tenth of the window later, still trained in the nearest
cluster. So did a second task that devices reached at different times, since one that was at work on its first did not count as coming. `status`
called the wait "between legs".

**Second fix.** A device whose examples are surely no cluster's trains them in none. It waits while the round awaits enough other devices, at work
or away, and the limit of a tenth is gone. It is then refused as `fits_no_cluster`. `status` shows both. A cluster for one device was not an option,
since any stolen one could then found clusters. It [has since become one](230-a-small-fleets-lone-task-was-never-trained.md) in a small fleet.

"Surely" had to become stricter, as it now costs a night. Of depots that favour labels, one in a hundred is over 0.32 from its
own task's centre by its mean, but only over 0.14 by the mean of its distinct answers. So either may fit.

A waiting device would have sent its first night's fingerprint for ever. It now makes a new one when twice as many like examples have gathered.
Three devices with 25 examples a night of a new task, among ten others, got their cluster on its third to seventh night in eight simulated fleets, and none was misplaced.

Neither the device nor `status` said what ends the refusal, though a fleet of one device meets it with its second task. Both now name `fleettune task`.

**Test.** `test_a_lone_device_keeps_its_examples_and_says_why_until_its_task_is_declared`, and those beside it.

**Cost.** Those examples wait until the task is founded or declared, and at first [all later ones did too](118-a-few-odd-lines-stopped-a-device.md). A fleet of one device must
declare its second task. Such a device may call every five seconds for as long as the round is open, and a round whose last device it is closes 20 seconds later.
Under 32 odd examples amid others, a run with one answer, and a device that a blurred centre could explain still train in the nearest. A `BacklogReport` has
one more field, and there is one more reason for a refusal.
