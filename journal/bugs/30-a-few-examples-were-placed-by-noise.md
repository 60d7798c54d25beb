# 30. A device with a few examples was placed by noise

**Showed.** After a day of three examples a device's `adapter` was another task's, and went from 100% right to 12% or less. Of 16 devices
with six examples a night, 7 were in a wrong cluster on every night.

**Found by.** The review of `850ef65`.

**Cause.** Under 16 examples the coordinator took the likeliest cluster, by a fingerprint that is nearly all noise and by the clusters' sizes,
anew at each check-in.

**Fix.** The sizes and the loyalty are gone: a fingerprint places a device only at odds of a thousand to one. A device keeps the sketches of
its last 64 examples, and chooses once 16 of them are alike, so evidence gathers even if the application deletes its files. Until then it
stays where it was, or takes the only cluster, or waits with `too_few_examples`.

The first fix waited more than it had to. A device with exactly 16 examples held one back and waited with 15, so held-back examples now count.
A caller with plenty of examples that made no choice was refused as having too few, and now goes to the likeliest cluster. And sketches
outlived a new rule of `privacy.replace`, and are now erased with the held-back examples.

**Test.** `tests/device/test_placing.py`, and `test_devices_with_too_little_to_tell_found_nothing_and_are_not_placed_by_noise`.

**Cost.** Among several clusters, a new device trains nothing until it has had 16 examples, and with one it waits three seconds more. Until
it has had several dozen, about one quiet night in fifty looks like other work by chance, and waits for the next. The
state folder has a file of 32 KB more, `sketches`, which `forget` erases. A device with few examples a night now makes the noiseless choice
that others make, from 16 or more over several nights. A check-in has one more field, and there is one more reason to refuse.
