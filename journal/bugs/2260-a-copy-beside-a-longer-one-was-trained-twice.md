# 2260. A copy that was read beside a longer one was trained twice

**How it showed.** Seed 177 of `benchmarks.data.histories`, under `append`. A file was copied, and then grew, and was copied again, all before the first reading. The first 13 lines were trained twice.
This had been listed as a limit, which was wrong: the device had read the short copy, so it had the fact.

**Cause.** There were two. A line's row was in the shortest reading that had it, and the short copy was read between the long ones, so those two chose different rows. And the short copy's lines were unsure only while it stayed short: once it grew, they were new.

**Fix.** A line's row is in the earliest reading that had it. Lines that were read as the mere beginning of another file stay unsure when their file grows.

**Cost.** A new day's file is asked about if, at its first reading, all that it had was equal to the beginning of another. It used to be asked about only until it grew.

**Test.** `test_a_copy_that_is_read_between_two_longer_ones_and_then_grows_has_its_beginning_trained_once`.
