# 926. A backup lacked an evaluation set, and its restore removed the set in silence

**Found by** a model testing the operator's tools.

**How it showed.** With the set's blob lost, `backup` and `restore` named nothing. With no votes, a night of wrong labels was then released.

**Cause.** Only updates and versions were reported, and a lost set was treated as one that the operator had removed.

**Fix.** Both commands name the task. The ledger notes the loss, and no night is released by itself until the operator gives a set or removes it.

**Test.** `test_a_task_whose_evaluation_set_is_lost_releases_nothing_until_the_operator_decides`.

**Cost.** One field of the state.
