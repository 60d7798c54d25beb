# 1430. A wait after a new rule for secrets was blamed on a split server

**Found by.** A model testing the fix of bug 1358.

**Showed.** A rule was added between rounds, and a night then released. No device took it, and each logged that it waited for a split server, though all were up.

**Cause.** Both reasons for not measuring raised the same exception, which had one wording.

**Fix.** The exception carries its reason. The device names the rule, and its next round.

`status` names that cause too.

**Left.** The wait itself is the cost of bug 1358. It delays a release by a round, and gives no wrong adapter. To end it, a device would have to read its examples between rounds. That was not built: a followed file's lines are found only by a round's reading, which also settles restores and rewrites, and an application gives its list only for a round.

**Test.** `test_after_a_new_rule_a_release_waits_for_the_examples_that_are_held_back_again`. `test_a_release_reaches_a_device_between_rounds_after_a_new_rule` is an expected failure.

**Cost.** None.

**Closed in 0.4.0.** A new rule [erases nothing](../held-back-text.md), so there is no wait. `test_a_release_reaches_a_device_between_rounds_after_a_new_rule` now passes.
