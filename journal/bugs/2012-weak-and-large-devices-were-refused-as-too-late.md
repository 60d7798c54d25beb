# 2012, 2013. Weak and large devices were refused as `too_late`

**Showed.** With every device on and four hours left, three devices of twelve whose memory allowed passes of 2 were refused after two minutes, with 606 of their 2,376 examples unsaved. So was a device with 10,000 examples beside sixteen with 1,000, which kept 2,757.

**Found by.** A model that tried the shipped settings on uneven fleets.

**Cause.** Pacing took every device's largest pass to be `recipe.batch`. It stretched a night for its largest device only in clusters of up to 16, and only up to four times the mean. The others finished first, and their rehearsal ran out.

**Fix.** Each leg's record says how large a pass its device can take, and [a night has as many steps as its neediest device needs](../pacing-by-real-passes.md).

**Test.** `test_devices_with_memory_for_passes_of_two_finish_with_their_cluster` and `test_a_device_with_ten_times_the_examples_finishes_with_its_cluster`.

**Cost.** The other devices take smaller passes, and so more of them. One false claim can cause that too.
