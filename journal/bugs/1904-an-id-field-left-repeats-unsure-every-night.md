# 1904. An id by `--field` left honest repeats unsure on every night

**Found by.** A model testing the fix of bug 1826.

**Showed.** `day.jsonl` was overwritten daily. After `--field id=parcel`, nearly all lines stayed unsure on each night, though every id was new.

**Cause.** Each later file at that path was compared by the former fields, which lack the id.

**Fix.** Only the first file that is read by the new fields is. That one may be the former file edited, and its unsure lines cast the doubt on later ones.

**Test.** `test_repeats_that_are_given_an_id_are_unsure_only_in_the_first_file_that_is_read_so`.

**Cost.** A saved line that this first file lacks, and a later one has, is trained again.
