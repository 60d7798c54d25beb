# 1621. A rollback overlooked descendants that had no release

**Found by** a model reading the fix of 1350.

**How it showed.** A cluster began from a night with a backdoor. If its first night was held, or it was retired before any release, a rollback of that night did not ask about it, and `--descendants withdraw` left it alone. A later `release` of the held night, or declaring the retired task, would have handed the backdoor out.

**Cause.** The rollback looked at what a cluster offers and, unless it was retired, at its head. A hold takes the head back to the base model.

**Fix.** It looks at all that may yet reach devices: the head, the offers, a version that awaits approval, and the held or unmeasured nights since the last that passed.

**Test.** `test_a_rollback_asks_about_a_descendant_that_has_no_release_but_may_yet_have_one`. `test_a_rollback_names_the_clusters_founded_from_what_it_discards_and_no_others` had asked that a retired one with no release be left out, and now asks that it be named.

**Cost.** A rollback asks in those cases too.
