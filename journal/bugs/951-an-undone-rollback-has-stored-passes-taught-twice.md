# 951. After a rollback is undone, `retrain` teaches a cut-off leg's stored passes twice

**Showed.** A device died in a leg of night 2, which was rolled back, so it trained those examples anew in night 3. The rollback was undone, and night 3 retrained: 643 examples moved the head, of 541.

**Found by.** A model testing the fix of bug 705.

**Cause.** The next leg replaces the device's `taught`, so nobody remembers that those rows are in two stints.

**Open.** No fix has been tried. The device would have to keep both legs for each such row, and the ledger both stints.

**Test.** `test_examples_that_were_trained_anew_are_not_set_aside_once_their_first_passes_are_back`, an expected failure.
