# 1105. A memory limit of cgroup v1 was ignored

**Found by.** A model that read the code.

**Showed.** With no `--memory-mb`, a container on an older host planned for half of the machine's free memory.

**Cause.** Only version 2's files were read.

**Fix.** Both versions' are.

**Test.** `test_spare_memory_keeps_to_a_control_group_of_version_1`, on made-up files.

**Cost.** None.
