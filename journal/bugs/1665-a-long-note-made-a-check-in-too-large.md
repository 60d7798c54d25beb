# 1665. A long note of a leg's rows made a check-in too large

**Found by.** A model, as an existing test failed under the fix of bug 1726. The longer note of bug 1107 caused it.

**Showed.** A device with some hundreds of small batches was refused after a cut-off leg, since its check-in passed 4,096 bytes.

**Cause.** A check-in can have two notes: of its next rows, and of the leg that it was told of. The test had cut the note to 20 runs.

**Fix.** A coordinator's limit on requests has room for both.

**Test.** `test_a_lost_disks_leg_of_many_small_batches_is_not_taught_twice[256-270]`.

**Cost.** A request may have 10,272 bytes, so a flood of 1,536 connections can hold 9 MB more.
