# 750. A restart or a late approval left devices on their former task's adapter

**Showed.** The application changed to the named task `chat`. After a restart in the open round, or one round with no new examples before the approval, `adapter` stayed that of `damage`.

**Found by.** A model testing devices.

**Cause.** Each reading replaced the noted tasks with those of the rows that still waited, and none did.

**Fix.** The noted tasks stand until a later round has new examples. Within a round they only grow. See [the design](../the-right-adapter.md).

**Test.** `test_a_named_task_stands_until_a_later_round_has_other_examples` in `tests/gate/test_mishaps.py`.

**Cost.** One more field in the device's memo.
