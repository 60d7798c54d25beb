# 1565. An evaluation set that is given a night early never ends devices' old evidence

**A limit.**

**Showed.** One label changed on day 4, and the new set was given the evening before. Night 4 went from 69% to 100% on it, and was released, to 0 of 3 devices. `status` named the cure, which is `release`.

**Found by.** A model testing the fixes of 1240 and 1402.

**Cause.** A set counts as the operator's word of a change only on the first night that passes with it.

**Tried.** A set stayed new until a night had gained on it. Then 5 of 5 simulated devices took the changed answers. But 5 of 5 also took a night that gained on an unchanged set and ruined their other work, where none does now, and their evidence against it was ended. That is 1402 again, for as long as no night has gained on the set, so it was not kept.

The two histories give the coordinator the same figures: a gain on the set, a gain on tonight's examples, and a loss on the earlier ones. It never sees those examples, so it cannot tell whether the set contradicts them. Only the operator knows, and until then devices keep what they have.

**Test.** `test_devices_wait_for_the_operators_order_if_a_set_came_a_night_before_the_new_answers` asserts that the operator is asked, and that `release` settles it.

**Cost.** None.
