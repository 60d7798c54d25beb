# 1101. A kill had an open inbox file's first lines added twice

**Found by.** A model that read the code.

**Showed.** A device was killed between adding a file and moving it to `.kept/`. The file grew, and was added whole as another batch. Also, a half-written file that was rejected was not taken again after a restart.

**Cause.** Both facts were only in memory.

**Fix.** Each is a hidden note in `.taken/`.

**Test.** The last two in `tests/device/test_inbox_writers.py`.

**Cost.** An empty file for each file that may be open, while it is added.
