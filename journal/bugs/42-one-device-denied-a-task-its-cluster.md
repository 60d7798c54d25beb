# 42. One device denied a new task its cluster

**Showed.** One device, which said that it was in an absent cluster and overlapped the proposed centre, outweighed 60 witnesses.

**Found by.** The review of `850ef65`.

**Cause.** An overlap was a share of the devices that had spoken, and one of one is all.

**Fix.** Joining two groups takes the same quorum of devices as founding a cluster: 1.5% of the fleet, and two.

**Test.** `test_one_device_cannot_give_a_new_task_to_a_cluster_whose_devices_are_away`.

**Cost.** None was found: 30 fleets of twelve devices that favour seven labels each stayed one cluster. A quorum that colludes can still do it.

**It came back.** The fix for [blended centres](113-a-blended-centre-founded-a-cluster.md) dropped any proposal to which no fingerprint was nearest, so one caller could withdraw it before its own
devices were heard. It is now dropped only beside another that has devices: `test_one_devices_fingerprint_does_not_withdraw_a_proposal_before_its_own_devices_have_called`.
