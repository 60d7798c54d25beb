# 1790. A lone device is refused by the cluster that it founded

**Found by.** A model tracing one failure of `test_a_file_that_is_rotated_as_it_is_read_is_trained_that_night`.

**Showed.** A fleet of one device with 40 examples founded a cluster, and was then refused as `fits_no_cluster`. It kept its examples.

**Cause.** The centre is the device's own noised fingerprint, and the device weighs it as it would a stranger's. In 14 of 46,500 draws of the noise, the evidence against it passed `SURE`. So any test that begins with such a device fails about once in 3,300 runs.

**Fix.** None was tried. The device could know its own fingerprint among the centres, but must then also know which run of examples it was made of.

**Test.** `test_a_lone_device_trains_in_the_cluster_that_its_own_fingerprint_founds[8552]` is expected to fail.
