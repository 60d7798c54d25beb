# 1104. Following failed on a read-only root

**Found by.** A model that read the code.

**Showed.** With `/tmp` and `/var/tmp` read-only, reading 250,000 lines ended in "disk I/O error".

**Cause.** SQLite spills its temporary tables to files.

**Fix.** If none of its usual folders is writable, it is given the state folder. The same run then passed.

**Test.** `test_sqlite_spills_into_the_state_folder_only_if_no_temporary_folder_is_writable`.

**Cost.** That setting is the whole process's, so an application's own SQLite then spills there too.
