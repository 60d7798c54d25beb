# 1904. An id by `--field` left honest repeats unsure on every night

**Found by.** A model testing the fix of bug 1826.

**Showed.** `day.jsonl` was overwritten daily. After `--field id=parcel`, nearly all lines stayed unsure on each night, though every id was new.

**Cause.** Each later file at that path was compared by the former fields, which lack the id.

**Fix.** Only the first file that is read by the new fields is. That one may be the former file edited, and its unsure lines cast the doubt on later ones.

**Test.** `test_repeats_that_are_given_an_id_are_unsure_only_in_the_first_file_that_is_read_so`.

**Cost.** A saved line that this first file lacks, and a later one has, is trained again.

## Closed in 0.4.0

**Fix.** By [the list of lines](../list-of-lines.md). Every file is also read by each earlier set of fields. A saved row stops counting by its former fields only once a line that the new ones read has taken its place.

**Test.** `test_with_unique_lines_that_a_new_field_tells_apart_do_not_all_pass_for_one_saved_line` in `tests/device/test_catching_up.py`. It replaces those above.
