# 792. `add` failed on SQLite 3.34, and after a fork

**Found by.** A model testing against SQLite's documentation.

**Showed.** On RHEL 9's SQLite, `add` ended in a traceback. In a process that was forked while a thread used the queue, it hung for five minutes.

**Cause.** `RETURNING` came in 3.35. SQLite keeps its locks in memory, which a child inherits.

**Fix.** No statement uses `RETURNING`. A fork waits until other threads have closed their connections (`device/examples/forks.py`).

**Test.** The last two in `tests/device/test_adding.py`. That for `RETURNING` only reads the source.

**Cost.** A fork may wait for another thread's `add`.
