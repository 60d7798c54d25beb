# 60. A linked or copied file was trained twice

**Showed.** With `current.jsonl` linked to the day's file, or copied before the night, 60 lines gave 120 trained
examples.

**Found by.** The review of `850ef65`.

**Cause.** Each name was a source, and a copy was recognised only among lines that were already trained.

**Fix.** A file is read once whatever its names. A file that opens with a run of another's lines, too long for chance,
is a copy: those lines are new in one of the two and unsure in the other. `fleettune check` does the same matching.

**Test.** `tests/device/test_once.py`: links, copies, copies that grow together, and a file that joins others.

**Cost.** One more sort of the lines' digests at a reading that finds new lines. A copy of a single line is still taken
for an honest repeat.
