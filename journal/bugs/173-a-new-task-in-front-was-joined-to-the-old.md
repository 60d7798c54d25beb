# 173. A new task whose lines came first was joined to the old task for good

**Showed.** Five devices took up a second task, in a file that came before the first task's. No cluster was founded. The old cluster took the new task's centre, and trained both from then on, in 5 runs of 6.

**Found by.** A tester of the core. One of the clients saw the same causes stop a whole fleet for a night.

**Cause.** There were two. [Putting strays off](118-a-few-odd-lines-stopped-a-device.md) left behind the four lines that had been held back from them, which the next reading queued in front.
And for a first run of under eight lines, a slice's end was negative, so the run reported the labels of the whole queue. Two such reports joined the tasks.

**Fix.** Held-back lines are put off with their run, and a short run reports nothing.

**Test.** `tests/device/test_strays.py`: `test_a_first_run_of_a_few_lines_says_nothing_of_the_examples_behind_it` and `test_lines_that_were_held_back_from_a_stray_run_wait_with_it`.

**Cost.** None.
