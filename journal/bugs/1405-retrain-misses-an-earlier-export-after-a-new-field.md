# 1405. `retrain` misses an earlier export after a new field

**Found by.** A model testing the fixes of 1222 to 1225.

**Showed.** Nights 2 and 3 were ordered after a change of `--field`. 76 of 152 examples were trained, and the rest reported as erased, though all were in the file.

**Cause.** Night 2's rows belonged to an export that had gone, and kept their former digests.

**Fix.** That of 1404.

**Test.** `test_an_exports_lines_are_known_in_any_order_under_other_fields`.

**Cost.** None more.
