# 38. A small task joined a cluster that answered it wrongly, with no notice

**Showed.** Two devices of six paired a task's prompts and answers otherwise. They were too few to be found as twins, were given an adapter
that got their work wrong, and nobody was told.

**Found by.** The review of `850ef65`.

**Cause.** The gate clips the votes at each end, and nothing looked at those that it clipped. Of six it also clipped a third, which the
[new gate](25-one-device-released-a-wrecked-adapter.md) no longer does.

**Fix.** A review names each device whose held-back examples the release in use gets far more wrong than the last release did, or than it
gets the others'. `status` shows that with what to do, and the device's log has a warning. Declaring both tasks then [parts them](33-declared-twins-were-not-parted.md).

**Test.** `tests/coordinator/test_outliers.py`.

**Cost.** A review and a reply to `Hello` each have one more field. Only a device that is drawn to measure, and has four examples to do it with, can be noticed.

**A hole in that fix.** "The others" were a clipped mean, which two failed devices of six raised so far that neither was named. It is now
the median: `test_two_failed_devices_of_six_do_not_hide_each_other`.

**Named, and still given it.** That fix mended only the silence. Now a release is withheld from a device that measures it to be worse than what it has, the
base model included, or whose answers it fits no better to their own prompts than to others while it solves the rest of the cluster's. A harder task that
is half learnt is named and still served, since the base model would be worse. The device's last loss is kept, so that the next bad release does not pass by comparison
with this one. `fleettune release` overrules it, and so does a rollback for a device that had an adapter. `tests/coordinator/test_handover.py` shows each.

That costs a field in `Review` and in `Cluster`. A device whose own labels are wrong for a night may get that night's release a night late. Such devices still
train in the wrong cluster until their task is declared, which is [107](107-tasks-were-wrongly-joined.md), and can keep its nights from being released.

**A hole in that fix.** A device that was early with a true change of the answers was withheld, and kept the old answers after the change unless it trained and measured again.
A change now clears the list of those that had an adapter, and each is judged afresh: `tests/coordinator/test_stranding.py`.
