# 805. Under ε, a wipe in mid-leg parks the next day's examples too

**Showed.** A device that had saved a leg was wiped in the next. It rightly parked what was left. The next night it also parked new examples, which no disk can have trained.

**Found by.** A model testing privacy.

**Cause.** The new disk parks all as it catches up. It then has nothing left, so the coordinator does not tell it of the unfinished leg. It is told once it has new examples. It has no note of that leg, so `park_taught` parks all again.

**Open.** No fix was tried.

**Test.** An expected failure in `tests/security/test_open_bugs.py`.
