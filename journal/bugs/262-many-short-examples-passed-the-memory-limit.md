# 262. Many short examples took a device past its memory

**Showed.** With `--memory-mb 160`, 150,000 new lines took 229 MB.

**Found by.** The promise check, row D6.

**Cause.** The part of the queue in memory was bounded only in tokens, and each example costs about 1 KB more while the queue is split into tasks.

**Fix.** It is at most 20,000 examples too.

**Test.** `test_a_long_queue_of_short_examples_is_held_in_memory_a_part_at_a_time`.

**Cost.** Such a device reads its files again after every 20,000 examples, and holds examples back only of the tasks in the first part.
