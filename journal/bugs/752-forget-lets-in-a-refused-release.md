# 752. After `forget`, a device took the release that it had turned down

**Showed.** 6 of 6 right answers became 0 in the round after `fleettune forget`, with no order.

**Found by.** A model testing devices.

**Cause.** With no held-back example the device followed the verdict, and did not look at its finding. A link that had not moved to another cluster did so for the same reason.

**Fix.** A finding names both sets of weights and the nights behind it, and stands while the device has that adapter and those nights count. Later releases wait until new examples can measure them. See [the design](../the-right-adapter.md).

**Test.** `test_a_finding_outlasts_forget_until_a_release_is_measured_again` and `test_forget_does_not_move_a_link_that_had_stayed` in `tests/gate/test_mishaps.py`.

**Cost.** Such a device takes no release until it has new examples, or an order. `status` names it.
