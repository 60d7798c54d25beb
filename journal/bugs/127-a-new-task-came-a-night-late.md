# 127. A new task came a night late

**Showed.** Devices that took up a task which nobody had declared still had their old task's adapter in the morning, though the new one was released. If they were idle afterwards, they kept it.

**Found by.** Someone who attacked the gate's fixes.

**Cause.** The fix for [wholly rewritten prompts](27-wrong-labels-founded-a-cluster.md) made every new task wait, since only prompts were compared.

**Fix.** A device compares the answers too. If most that can tell find both new, and the answers fit their own prompts better than others, the first release reaches them at once,
with those that are too small to tell or do not measure. Rewritten prompts with the old labels, in whatever case, still wait, and so does junk.

**Test.** `tests/coordinator/test_stranding.py`, and `test_only_another_tasks_answers_are_new` in `tests/device/test_measuring.py`.

**Cost.** A field in `MeasureRequest` and `Measurement`. A task whose answers share many words with the old one's still waits a night: of eight examples beside sixteen,
chat and route are told apart by 20 to 37% of devices, and any other two of six tasks by 90% or more. Work whose prompts and answers are both rewritten, and still go together, is a new task unless an evaluation set stops it.
