# 1153. A draft's name passed for the store's identity

**Found by** a model reading the store's code.

**How it showed.** While a node synced its first file, its disk named the store `STAMP.draft`. A kill then would leave that name, under which no blob is accepted.

**Cause.** The identity is a file's name, and the file was written as a draft and renamed.

**Fix.** The empty file is made under its final name.

**Test.** `test_a_kill_while_a_disk_joins_a_store_leaves_that_identity_or_none`.

**Cost.** None.
