# 82. A device tired of waiting for its task's cluster, and trained in another's

**Showed.** On a first night with faults, three updates of 69 put 864 examples into another task's cluster. On one where two devices were on
45 seconds before the rest, 1,392 examples went there. Both tasks got their own clusters seconds later.

**Cause.** A device that fitted no cluster waited for a fixed time. That ran out while the devices that would found the cluster with it were
paused, or while the store could record nothing. It then waited no more, even when a centre had been proposed for it.

**Fix.** Its waits do not count while the round awaits enough unheard or paused devices to found a cluster with it, nor while a silent ledger
cannot take its report. They begin again when a centre is first proposed for it. Its report is now recorded, so such devices do not wait for
each other, and `status` no longer calls it unheard. A first attempt let every such device wait long, and so a fleet's first caller waited
beside its own blurred centre. Only one that is further from every cluster than noise explains does so now.

**Test.** `tests/device/test_strays.py`.

**Cost.** While devices are away, one that fits no cluster begins up to a tenth of the window later: 24 minutes of four hours. The round was
waiting for them anyway. While it waits, an otherwise silent ledger gets a record every two seconds. A check-in has one more field.

**Open.** A task that only one device does, or whose other devices come later than that, still trains in the nearest cluster. Waiting for ever
would leave those examples untrained, and a cluster for one device would let any stolen one found clusters.
`test_a_task_that_one_device_does_is_not_trained_in_anothers_cluster` shows it.
