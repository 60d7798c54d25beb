# 268. A device of a depot with a long name could not be enrolled again

**Showed.** A depot's name had 24 to 40 characters. One of its devices lost its state folder, and `fleettune enroll` refused the device's own name as too long.

**Found by.** A tester of the operator's commands.

**Cause.** A depot's device has 17 characters more than the depot, and the limit of 40 was put on the whole.

**Fix.** A device's name may have that ending beyond the 40. The longest just fits a certificate.

**Test.** `test_a_device_of_a_depot_with_the_longest_name_can_be_enrolled_by_its_own` in `tests/ops/operator/test_device.py`.

**Cost.** None.
