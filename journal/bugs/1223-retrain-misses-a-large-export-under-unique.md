# 1223. `retrain` misses a large export under `unique`

**Found by.** A model testing devices.

**Showed.** An export of 108,000 lines was written daily. Night 2 was rolled back after night 5 and ordered: 0 of 114 examples were trained, though all were in the file.

**Cause.** Only the rows of that night's export had the round and the leg, and they were forgotten once later exports filled the device's memory of rows.

**Fix.** Before a saved or held-back row is forgotten, it changes places with a copy of it that stays. A restore then no longer calls such lines erased either.

**Test.** `test_lines_of_a_forgotten_export_are_trained_again_from_the_latest`.

**Cost.** A join of the forgotten file's saved rows with their copies, on disk.
