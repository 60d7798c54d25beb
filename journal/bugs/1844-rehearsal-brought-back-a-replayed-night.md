# 1844. Rehearsal brought back a night that was replayed and then rolled back

**Found by.** A model testing the operator's commands.

**Showed.** Three devices lost power in night 2, and replayed that leg in round 3. Night 2 was then rolled back. They rehearsed those examples for a latecomer, and the next release knew 20 of 20 withdrawn labels, where the control knew none.

**Cause.** Rehearsal ended only if a stint of this round was set aside. A replay is saved in this round, and belongs to an earlier round's stint.

**Fix.** A stint notes the latest round in which it was replayed. If it is set aside, nobody rehearses in that round.

**Test.** `test_nobody_rehearses_tonights_replay_of_a_night_that_is_then_rolled_back`.

**Cost.** A field in each stint. After such a rollback, latecomers may wait a night.
