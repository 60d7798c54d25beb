# 735. Two `archive` commands spoiled a finished file, and a power cut undid one

**Showed.** One command reported its file, and another went on writing into it. The next said "up to date", and `trim` dropped the records. Apart from that, a power cut within 5 s left only `unfinished`.

**Found by.** A model testing the store.

**Cause.** Both opened `unfinished` with no lock. The rename was not synced. And a file's name was taken for its contents.

**Fix.** A command locks `unfinished` before it looks at the folder, and a second is refused. The folder is synced before the command reports, as is each folder that it makes.
It reads the newest file to its end, and refuses to go on from a damaged one.

**Tests.** `tests/ops/console/test_archive.py`.

**Cost.** Each `archive` decompresses the file before its own.
