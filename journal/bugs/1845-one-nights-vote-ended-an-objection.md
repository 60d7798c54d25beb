# 1845. A vote on one night ended an objection that had taken several

**Found by.** A model testing the operator's commands.

**Showed.** Two devices held one example back a night, and the sum of two nights showed that a version ruined their work. After a new rule for secrets they had only the later night. They voted on that, and the ruinous weights were released.

**Cause.** The review noted only the last of the nights that showed the harm.

**Fix.** It notes them all, and the objection stands until the device has voted again on each.

**Test.** `test_an_objection_that_took_several_nights_examples_is_not_ended_by_those_of_one`.

**Cost.** If the device has lost one of those nights, later ones wait for the operator even if they are sound. A vote on fewer examples of the same nights still ends it.
