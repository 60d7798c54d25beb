# 931. A device of an earlier release took a second name

**Showed.** In the case of [bug 713](713-a-device-took-a-second-name.md), new servers gave a device of 0.2.0 a second name, and only then told it to upgrade.

**Found by.** A model testing that fix.

**Cause.** Such a device does not say which names it has had.

**Fix.** A join from another release is refused before anything is recorded.

**Test.** `test_a_device_of_another_release_cannot_join_since_it_does_not_say_its_former_names`, in `tests/coordinator/test_lagging.py`.

**Cost.** None: it could not have trained.
