# 1220. After the application's own `fetch`, `--on-release` missed a rollback

**Showed.** The application fetched and loaded release 2 while its device was paused. After a rollback to release 1 no hook ran, so it went on serving withdrawn weights.

**Found by.** A model testing devices.

**Cause.** The mark that release 1 had been told was erased only by the next run of the hook.

**Fix.** Any process that points a link at other weights erases its mark first.

**Test.** `test_an_application_that_fetched_a_release_itself_is_told_of_its_rollback`.

**Cost.** None.
