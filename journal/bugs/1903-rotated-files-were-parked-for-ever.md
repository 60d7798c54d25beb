# 1903. Rotated files were parked for ever after a wipe and another `--field`

**Found by.** A model testing the fix of bug 1722.

**Showed.** `day.jsonl` was empty at each reading. Each night's new rotated file was parked.

**Cause.** Only a file at a span's own path ended its doubt.

**Fix.** The first reading that parks rotated files ends the doubt on such names. The span still parks the first file at its own path.

**Test.** `test_under_other_fields_rotated_files_are_parked_once_and_the_spans_own_path_once`.

**Cost.** A saved file that comes under a rotated name later than another rotated one is acknowledged again, as in 1722.
