# 902. A device of another release held every round open

**Showed.** One device of four ran 0.1.0. It called, was told to upgrade, and ended. The other three finished, and the round stayed open for its whole window.

**Found by.** A model testing the core, on `66e4b0a1`.

**Cause.** The census counted any device without a backlog report as unfinished. An outdated one is refused before it can make one.

**Fix.** It counts as one that cannot train, and no roll call waits for it.

**Test.** `test_a_round_does_not_wait_for_a_device_of_another_release`, in `tests/coordinator/test_closing.py`.

**Cost.** None.
