# 1122. One upgraded device with nothing to train closed the round on the rest

**Showed.** Every device had last called as outdated. The first to be upgraded had nothing new, and the round closed with nothing trained.

**Found by.** A model reading the fix of bug 952. It was shown on the real rules, not on the programs.

**Cause.** That fix kept a round open only until any device had reported.

**Fix.** It also stays open while no device has had an example, and the outdated are at least as many as those that have reported. One that has missed a round since is not counted. No round that has trained anything waits for an outdated device.

**Test.** `test_a_first_upgraded_device_with_nothing_to_train_does_not_close_the_round_on_the_rest`.

**Cost.** A fleet that is mostly outdated can keep one empty round open for its window.
