# 1982. With logrotate, an id by `--field` still left repeats unsure on every night

**Found by.** A model testing the fix of bug 1904.

**Showed.** Each night 2 to 4 of 150 lines were saved, though every id was new.

**Cause.** The path's first file under the new fields was sought by its name, which a rotation changes.

**Fix.** It is also found by the link from the state whose place it took.

**Test.** The rotated case of `test_repeats_that_are_given_an_id_are_unsure_only_in_the_first_file_that_is_read_so`.

**Cost.** As for 1904.
