# 1240. Giving an evaluation set let in weights that a device had turned down

**Showed.** One device of six kept its adapter against a release that ruined its work. The operator gave the task a first set, with unchanged answers. A night later the device had 0 of 40 right.

**Found by.** A model testing the operator's commands.

**Cause.** Any new set was taken for the operator's word that the answers had changed, so no earlier example or finding counted.

**Fix.** It is that word only if it passes a night which the votes would have held. Otherwise the earlier examples agree with it.

**Test.** `test_a_new_evaluation_set_with_the_same_answers_ends_no_devices_finding`. After the fix of 1402 it passed without this one, so it got a case in which the night gains on the set.

**Cost.** If only a few devices' answers change, or too few vote on that night, devices keep their adapters until the operator runs `release`. `status` names them.
