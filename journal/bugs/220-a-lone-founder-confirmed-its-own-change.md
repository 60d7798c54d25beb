# 220. A lone founder confirmed its own change of answers

**Showed.** For two nights one device of three wrote error messages as its answers. It founded a cluster, whose second night was released as a change on its word alone.
Its adapter went from 32 of 32 right to none.

**Found by.** A tester of [the fix that caused it](230-a-small-fleets-lone-task-was-never-trained.md). Before that fix its examples were refused.

**Cause.** A change needs most of the witnesses, and it was its cluster's only one.

**Fix.** Such a version is `unmeasured` while the cluster that the device came from serves others, until the operator releases or names the new one.

**Test.** `test_one_device_that_has_left_the_others_does_not_confirm_its_own_change_of_answers`.

**Cost.** One device's true new task waits for the operator if its prompts are the old task's. Its first night is held, as any change's is.
