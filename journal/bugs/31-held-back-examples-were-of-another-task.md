# 31. Held-back examples were of another task

**Showed.** A device whose day ended with eight examples of a second task held all eight back, under the first task's cluster. The second
was never trained, and the first's sound night was held.

**Found by.** The review of `850ef65`.

**Cause.** The newest were held back before the runs were found, and so were in none.

**Fix.** The runs are found with those examples among them, and even one of another task at the end counts. If there are several, or the
queue is too long to be seen whole, examples are held back from the middle of the longest runs, one in twenty of each. A device's
`adapter` follows its last run of 16 or more, and not a few last lines.

**Test.** `test_a_few_last_examples_of_another_task_are_not_held_back_as_the_first_tasks`.

**Cost.** A second reading of the sources when a queue ends oddly, or is over four million tokens.
