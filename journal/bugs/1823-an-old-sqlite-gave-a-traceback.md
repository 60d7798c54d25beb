# 1823. An old SQLite gave a traceback

**Found by.** A model testing devices.

**Showed.** On SQLite 3.30, `add` ended in a traceback about the word `FROM`. No page named the need.

**Cause.** `UPDATE ... FROM` came with SQLite 3.33, and nothing checked the version.

**Fix.** An older one is refused in one line, before the database is made or opened. The README names the need.

**Test.** `test_an_sqlite_that_is_too_old_is_refused_before_anything_is_written`.

**Cost.** None.
