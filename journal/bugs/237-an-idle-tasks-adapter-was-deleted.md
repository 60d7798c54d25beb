# 237. A task with no examples for a week was deleted from its devices, and could not be fetched again

**Showed.** Three devices trained two named tasks on one night, and then only one. After round 8 the other's adapter was gone from all three, in silence.
`fleettune fetch --task` said that no version had been released, and went on saying so.

**Found by.** A tester of the clients.

**Cause.** A device stopped following a cluster after seven rounds without it, and deleted what it did not follow. The ledger stopped counting it as served at the same time,
and renumbered an idle release only for the devices that it served, so the release stayed too old for them.

**Fix.** A device follows every named task whose adapter it has, while that is released. At a close, any live cluster with no work has its release numbered anew if any device may have had a later version.
A cluster with no name is still deleted after a week, which the documents now say, and can be fetched again.

**Test.** `test_a_named_task_is_kept_and_followed_however_long_it_has_no_examples` and `test_it_still_can_when_that_task_has_had_no_work_for_over_a_week`.

**Cost.** A device that has given up a named task still downloads its releases, until the task is retired. Idle releases are renumbered more often, which costs no download.
