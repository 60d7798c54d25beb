# 219. An adapter that a device kept, because a release failed it, was deleted after a week

[The fix for idle tasks](237-an-idle-tasks-adapter-was-deleted.md) missed it.

**Showed.** A named task's second release failed one device, which kept the first. The device then had examples of another task only, while the others went on.
After round 8 the kept adapter was gone, in silence, and could not be fetched again.

**Found by.** A tester of the fixes.

**Cause.** The device kept the named tasks that were released for it, or whose last review said that they failed it. An idle device does not measure, so the next review did not name it.

**Fix.** The reply to a device's call lists the clusters whose release is withheld from it, and it keeps the named ones among those.

**Test.** `test_so_is_one_that_the_device_keeps_because_a_release_failed_it`.

**Cost.** `HelloReply` has a new field, `withheld`.
