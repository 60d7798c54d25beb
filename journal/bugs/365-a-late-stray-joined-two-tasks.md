# 365. A task that turned up during a census was joined to the one being founded

**Showed.** In 24 of 74 simulated nights of six devices, four of which reached a new task just after centres were proposed for another. It was not seen through real servers.

**Cause.** The late strays had no centre of their own, yet counted as witnesses of their nearest, however firmly they denied it.

**Fix.** A late stray that doubts every centre waits for the next census. None of 414 such nights joined the tasks, and one cut a task in two.

**Test.** `test_a_task_that_turns_up_during_a_census_is_not_joined_to_the_one_being_founded`.
