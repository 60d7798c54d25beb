# 190. A device of two tasks that lost its state folder fetched only one task's release

**Showed.** It lost the folder between its two tasks, and had no adapter for the first until it trained that again.

**Found by.** The promise check (R3, seed 62001).

**Cause.** Only its own notes named the clusters that it follows, beside the one that it is in.

**Fix.** A hello's reply names each cluster that it has trained in that night, or whose release has served it lately, and the device follows those again.

**Test.** `tests/device/test_adapter.py::test_a_device_that_has_lost_its_notes_fetches_the_release_of_each_task_that_it_did`.

**Cost.** One more field in that reply.
