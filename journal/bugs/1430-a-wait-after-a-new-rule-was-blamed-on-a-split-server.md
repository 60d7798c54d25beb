# 1430. A wait after a new rule for secrets was blamed on a split server

**Found by.** A model testing the fix of bug 1358.

**Showed.** A rule was added between rounds, and a night then released. No device took it, and each logged that it waited for a split server, though all were up.

**Cause.** Both reasons for not measuring raised the same exception, which had one wording.

**Fix.** The exception carries its reason. The device names the rule, and its next round.

**Left.** The wait itself is the cost of bug 1358. Neither `release` nor `status` explains it.

**Test.** `test_after_a_new_rule_a_release_waits_for_the_examples_that_are_held_back_again`.

**Cost.** None.
