# 262. Many short examples took a device past its memory

**Showed.** With `--memory-mb 160`, 150,000 new lines took 229 MB.

**Found by.** The promise check, row D6.

**Cause.** The part of the queue in memory was bounded only in tokens, and each example costs about 1 KB more while the queue is split into tasks.

**Fix.** It is also bounded by what `--memory-mb` leaves, though never under 20,000 examples. A first fix bounded it at 20,000 on every device, and a tester showed that this hid a second task from devices with memory to spare.

**Test.** `test_a_long_queue_of_short_examples_is_held_in_memory_a_part_at_a_time`.

**Cost.** Such a device reads its files again after each part, and holds examples back only of the tasks in the first part.
