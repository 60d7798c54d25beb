# 1170. A rebase parks a night that came back while its device was off

**Found by** a model testing the fix of 1061.

**How it showed.** A night was held, the devices were switched off, and the operator released it and rebased. All 600 of its examples were parked.

**Cause.** A device goes by what it last heard of a stint, and a new era's hello says only what is left out.

**Open.** No fix was tried. At a rebase the ledger knows all, so the device could go by its word alone. The fix of 1061 stays, since that bug released wrong labels, and this one keeps and reports the examples.

**Test.** An expected failure, `test_a_rebase_trains_a_night_that_came_back_while_its_device_was_off`.
