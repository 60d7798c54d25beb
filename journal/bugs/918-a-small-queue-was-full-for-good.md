# 918. A small queue was full for good

**Found by.** A model testing devices.

**Showed.** With `--queue-mb 1`, the fourth day's `add` was refused for ever, though nothing waited.

**Cause.** The limit counts the whole database, and only text was erased to make room. The rows of 100,000 saved examples stayed.

**Fix.** Once no saved text is left, the rows of the oldest finished batches go too.

**Test.** `test_a_small_queue_takes_more_for_as_long_as_all_is_saved`.

**Cost.** `fleettune queue` no longer counts those rows, and a restore does not report them as erased. A batch's name and hash still stay, at about 100 bytes each.
