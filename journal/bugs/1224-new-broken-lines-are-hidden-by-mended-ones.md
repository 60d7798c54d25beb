# 1224. New broken lines are hidden by mended ones

**Found by.** A model testing devices.

**Showed.** Five reported lines were mended, and five other broken ones appended. Neither the log, `status` nor `queue` named them.

**Cause.** The device kept only how many had been reported, and reported a rise.

**Fix.** It keeps a checksum of each broken line and its place, and reports those that are new. A folder of 0.2.0 has none, so its first so many count as reported.

**Test.** `test_each_broken_line_is_reported_once_whatever_became_of_earlier_ones`.

**Cost.** Four bytes for each broken line.
