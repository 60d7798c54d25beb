# 1870. A stored centre's noise has its own task refused

**Found by.** A model mending [1790](1790-a-lone-device-is-refused-by-the-cluster-that-it-founded.md), in simulation.

**Showed.** Once all coordinators have restarted, a cluster has only the stored copy of its centre. Of 50,000 centres made of 40, 60 and 80 examples, 12, 18 and 16 copies were surely another task's to those very examples, which are then refused and kept.

**Cause.** The copy gets as much noise again, and no device weighs it before it is stored. To a device, such a copy looks just like the centre of a task with free answers.

**Fix.** To a device, labels and free text differ in one of a centre's 253 values, its repeats. The copy keeps that value as the founders weighed it, with the fingerprint's own noise, and all the others get noise again. The fingerprint's guarantee never rested on the second noise.

These are five made-up tasks, with 50,000 centres each of 40 examples and as many of 80. A centre that its own founder would have rejected is left out, as in a census.

| The copy's repeats | Copies that refuse their own task | Copies of 40 examples that keep another task out |
| --- | --- | --- |
| Get noise again | 78 | 70.8% |
| **Are kept** | **0** | **70.4%** |

**What lost.** Clipping the copy's repeats to the range that real ones have left 0, 0 and 16 of the first three counts, and the copies of 40 examples then kept another task out 82% of the time, not 86%.

**Test.** `test_a_lone_device_trains_on_when_only_the_stored_copy_of_its_centre_is_left`.
