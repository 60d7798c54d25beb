# 910. A restore, or one flipped bit, moved `adapter` to another task

**Showed.** A device rightly kept `adapter` on its usual task after one night of another. Once that adapter was damaged, or undone by a restore, it fetched it again, and linked to the other: 40 of 40 right became 0.

**Found by.** A model testing devices.

**Cause.** The link was deleted with the weights, and having no link was taken for a first night.

**Fix.** Only the weights are deleted. The links stay and await the release, as after [a withdrawal](../the-right-adapter.md).

**Test.** `test_the_loss_of_the_adapter_in_use_does_not_move_the_link_to_another_task` in `tests/gate/test_mishaps.py`.

**Cost.** Until the release can be fetched, the application is given version 0, where it had nothing to load.
