# 138. An idle owner kept its last snapshot

**Showed.** The fuzzer's test failed once under load, and its message was lost. Run again, its aggregator's memory wandered between 223 and 250 MB, where a rise of 15 fails it.

**Found by.** The test suite.

**Cause.** Nothing leaked. An owner kept the snapshot of its last version, about 7 MB, and the heap that publishing had freed. And the test read memory once, at times in the midst of publishing.

**Fix.** An owner gives both back after each version. The test waits until nothing is left to merge, and takes the least of ten readings, with the same limit. Those were 194 to 205 MB.

**Test.** `tests/aggregator/test_idle_owner.py`.

**Cost.** Page faults with each version, which were not measured.
