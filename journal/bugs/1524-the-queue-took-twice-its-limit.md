# 1524. The queue took nearly twice `--queue-mb`

**Found by.** A model testing devices.

**Showed.** 9,000 examples of a little over 2 KB left 35.9 MB under a limit of 20.

**Cause.** Their size was counted as their text's, but only one fits in a page of 4 KB.

**Fix.** The estimate counts pages, and the database is measured again before the addition is committed.

`retrain` then still passed the limit, since it copied each text. A row that is trained again now shares its origin's, which is kept until both are finished.

**Test.** `test_a_queue_stays_within_its_limit_however_its_examples_fill_pages`. `test_a_queue_stays_within_its_limit_while_its_examples_are_retrained`.

**Cost.** Fewer such examples fit. An order's own rows, of about 80 bytes each, are not refused.
