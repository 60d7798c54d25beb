# 322. Rehearsal kept out the work that it was for

**Showed.** A night's last devices waited 10 to 35 s for a leg, at an idle server, and some were then refused as too late.

**Found by.** The ledgers of the nights with thieves.

**Mended.** Waiting rehearsals no longer count as a server's queue. The rules bound their number, since coordinators that summoned at once took every slot. Turn-taking among the last 2%, which waited on silent legs, is gone.

**Test.** `test_the_rules_take_no_more_rehearsals_than_a_cluster_wants_or_a_server_can_spare`.
