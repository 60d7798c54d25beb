# 1080. After a restart, an ε in one machine's file is forgotten

**Found by.** A model testing the fix of bug 1131.

**Showed.** Of two coordinators' files, one got `privacy.epsilon`, and no round was to open. Both machines restarted. That coordinator refused to start, and the other opened a night without noise.

**Cause.** What others want is known only from heartbeats, and a coordinator whose ε is not in force exits before its first. A rule for secrets that one file alone has is lost likewise, while its machine is down.

**Open.** No fix was tried. The ledger could record the wish, and would need a way to take it back. Give every machine the edited file.

**Test.** An expected failure in `tests/coordinator/test_open_bugs.py`.
