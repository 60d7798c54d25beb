# 770. The verdict outlasts the window by up to 15 minutes

**Showed.** Three devices finished and were switched off before the round closed. The task had an evaluation set, so it needed no votes. No verdict came within the window.

**Found by.** A model testing releases.

**Cause.** `has_heard_enough` looks at the window's end only once half of the panel has voted. Until then it waits for `coordinator.measure_s`, even if the evaluation set has given its verdict.

**Open.** No fix was tried. The verdict is late, but not wrong.

**Test.** An expected failure in `tests/ops/test_open_bugs.py`.
