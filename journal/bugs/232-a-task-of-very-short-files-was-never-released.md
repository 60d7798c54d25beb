# 232. A task whose files all had under five lines was never released

**Showed.** Devices wrote, in turns, eight files of 4 lines of one named task and eight of 12 of another. The first learnt, and was `unmeasured` night after night.
Its devices stayed on the other task's adapter.

**Found by.** A tester of the operator's commands, who was attacking [bug 189's fix](189-a-task-with-short-runs-was-never-measured.md).

**Cause.** The five examples that it takes to hold one back were asked of each run, and not of its task.

**Fix.** A task whose runs add up to five gives one example. It is tied to the lines of the task's longest run, and taken from its second, so that runs of one line will do.

**Test.** `test_and_so_has_one_whose_runs_are_too_short_to_give_an_example_each`.

**Cost.** That example is not trained.
