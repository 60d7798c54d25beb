# 1288. A token stayed in the list of processes

**Found by.** A model reading the threat model, which named it.

**Showed.** Any user of the machine could read `device --join TOKEN` or `dashboard --token` for as long as it ran.

**Cause.** Linux shows every process's arguments.

**Fix.** The process overwrites the value as it parses it, so the commands of the manual keep working.

**Cost.** None.

**Left.** It shows until then, and stays in a shell's history and in the arguments of a wrapper such as `timeout`.

**Test.** `tests/security/test_command_line.py`.
