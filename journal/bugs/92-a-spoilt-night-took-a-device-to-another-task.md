# 92. A spoilt night took one device to another task's adapter

**Showed.** One device of seven wrote its labels in capitals for a day. Too few to found a cluster, it trained in the nearest, whose
release had a loss of 46 on its answers. It was given that release, in silence, and fell from 100% to 0%.

**Cause.** Only versions were judged. A device's link followed it to any cluster that had a release.

**Fix.** A verdict names its `strays`: devices from another cluster, with the same prompts as there, whose answers the last release
knew far less well than its own devices'. They keep their adapter until a release there knows their answers, and `status` names them.

**Test.** `tests/coordinator/test_new_clusters.py`: `test_a_night_of_spoilt_answers_does_not_hand_one_device_the_nearest_tasks_adapter`.

**Cost.** A field in `Review` and in `Device`. One device whose answers truly change, to ones that no cluster knows, has its new adapter a
night later.

**Open.** Wrong answers that another cluster's release does know, such as a twin's or those that newcomers taught it, still move the
device. Its examples and measurements are then just those of a device that has changed task or was misplaced, which must move. A
device that is not drawn to measure is not judged either.
