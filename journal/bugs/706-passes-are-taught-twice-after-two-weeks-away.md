# 706. A device that dies in mid-leg and is off for 15 rounds teaches those passes twice

**Showed.** It was not asked to replay 84 examples that the replica had, and trained them again.

**Found by.** A model testing the core.

**Cause.** The ledger forgets stints after 14 rounds, and took a leg with no stint for one that was set aside.

**Fix.** As a stint is forgotten, each device with unsaved passes in it keeps whether it was set aside.

**Test.** `test_a_replay_is_due_after_any_absence_unless_its_passes_were_set_aside`.

**Cost.** A field in `Taught`. A stint that 0.2.0 had forgotten already cannot be known, so those passes are trained anew.
