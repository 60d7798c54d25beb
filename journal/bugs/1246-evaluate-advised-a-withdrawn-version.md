# 1246. `evaluate` advised a rollback to a withdrawn version

**Showed.** After `revoke` and `rollback`, it said to go back to the version that the revoked device had trained.

**Found by.** A model testing the operator's commands.

**Cause.** Only held versions were excepted from the advice.

**Fix.** It says that the better version was withdrawn, and names `retrain`. It also checks the release against earlier versions, since a sound unreleased night hid a bad release.

**Test.** `test_evaluate_advises_no_withdrawn_version_and_sees_a_bad_release_behind_a_sound_night`.

**Cost.** None.
