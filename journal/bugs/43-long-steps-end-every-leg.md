# 43. A step of over 15 s ends every leg

**Showed.** A 1B model on one CPU split server, with three tasks and no fault, saved nothing.

**Found by.** The review of `850ef65`.

**Cause.** A slot was kept only while steps named its leg, and a step names it once, as it begins. Nothing was allowed for computing, here, on
another worker or in the optimizer. A step's call was also given up after two minutes, and so was a measuring device's.

**Fix.** While a lane's step is long in ending, its owner calls the roll of its legs every few seconds. The limits on calls are now last resorts, far
beyond any step, since a worker that has stopped says so itself (bug 47). A measuring device's silence does not include the server's own time, and a
leg may be silent for as long as a slow link needs for its tensors. Jobs on
the compute thread move up as they wait, so busy quick lanes cannot put a slow lane off for ever.

**Test.** `tests/split/test_long_steps.py`, `tests/test_threads.py`, `tests/split/test_limits.py`. By hand, a random model of 1B widths and depth took three
tasks through a small night on one CPU split server, with the shipped settings and no leg lost.

**Cost.** A new field in a step, between servers. One small message for each worker every 3 s, during long steps only.
