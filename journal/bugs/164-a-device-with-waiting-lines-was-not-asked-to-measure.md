# 164. A device with lines that waited for a cluster was not asked to measure

**Showed.** A device trained its usual work, and was then refused for a few lines that fitted no cluster. Nobody measured the night, so nothing was released, for as long as those lines waited.

**Found by.** The test of [another fix](174-a-new-task-was-judged-on-the-old-tasks-examples.md).

**Cause.** Of refused devices, only one with a spent allowance was asked, although those that wait for a cluster, or for more examples, stay to measure too.

**Fix.** They are asked.

**Test.** `tests/device/test_strays.py::test_a_task_that_was_put_off_is_measured_on_its_own_examples_alone`, the case of a night later.

**Cost.** None.
