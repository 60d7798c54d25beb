# 1062. After an interrupted `rollback`, a restore trained that night again

**Found by** a model testing the fix of 921.

**How it showed.** The command was killed after its record had landed.

**Cause.** The advance note had no details, where the legs are.

**Fix.** The details are written in advance too.

**Test.** `test_a_rollback_whose_command_was_killed_has_noted_the_legs_that_it_set_aside`.

**Cost.** None.
