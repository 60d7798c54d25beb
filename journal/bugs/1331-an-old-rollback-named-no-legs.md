# 1331. A restore trained again what an earlier release's rollback had set aside

**Found by** a model reading the fix of bug 921.

**How it showed.** With a backup from before a rollback that 0.2.0 made, devices were told of nothing to leave out.

**Cause.** That release's notes name no legs.

**Fix.** They have the target's number and the rollback's own, and the legs lie between the two.

**Test.** `test_a_restore_leaves_out_what_an_earlier_releases_rollbacks_had_set_aside`.

**Cost.** If such a rollback was undone after the upgrade, that restore still parks its examples.
