# 38. A small task joined a cluster that answered it wrongly, with no notice

**Showed.** Two devices of six paired a task's prompts and answers otherwise. They were too few to be found as twins, were given an adapter
that got their work wrong, and nobody was told.

**Cause.** The gate clips the votes at each end, and nothing looked at those that it clipped. Of six it also clipped a third, which the
[new gate](25-one-device-released-a-wrecked-adapter.md) no longer does.

**Fix.** A review names each device whose held-back examples the release in use gets far more wrong than the last release did, or than it
gets the others'. `status` shows that with what to do, and the device's log has a warning. Declaring both tasks then [parts them](33-declared-twins-were-not-parted.md).

**Test.** `tests/coordinator/test_outliers.py`.

**Cost.** A review and a reply to `Hello` each have one more field. The device is still given the release, since it may have nothing better.
Only a device that is drawn to measure, and has four examples to do it with, can be noticed.

**A hole in that fix.** "The others" were a clipped mean, which two failed devices of six raised so far that neither was named. It is now
the median: `test_two_failed_devices_of_six_do_not_hide_each_other`.

**Open.** Only the silence is mended. Until the tasks are declared, such devices still train in the wrong cluster and get its adapter. That is
the known issue of tasks that look alike, which `test_two_small_tasks_of_one_form_each_get_a_cluster` shows.
