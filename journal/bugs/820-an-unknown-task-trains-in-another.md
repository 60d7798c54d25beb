# 820. Examples that name an unknown task are trained in another

**Showed.** Examples were added with `--task claims-2027`, and no task had that name. They were trained in the nearest cluster and counted as saved. The device logged a warning.

**Found by.** A model testing the known issues.

**Cause.** `Chooser` places examples with an unknown name by what they are like. They should wait until that task exists.

**Open.** No fix was tried. Declare a task before examples name it.

**Test.** An expected failure in `tests/coordinator/test_open_bugs.py`.
