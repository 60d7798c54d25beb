# 1500. A cut-off leg was taught twice if its file was away when the device next trained

**Showed.** A device died in mid-leg, and came back without that leg's folder. It trained another file, and then the folder returned: 835 examples moved the replica, and 779 were saved.

**Found by.** A model testing the core.

**Cause.** The device kept a cut-off leg's rows beyond its next leg only if their stint was set aside ([951](951-an-undone-rollback-has-stored-passes-taught-twice.md)).

**Fix.** Every leg that is no replay first notes the stored rows that are still untrained: those that wait, are away, or are skipped tonight. Once they wait again, the device names their leg, and replays them.

**Left.** Lines that come back in a new export: [1720](1720-a-cut-off-leg-that-returns-in-a-new-export-is-taught-twice.md).

**Test.** `test_a_cut_off_leg_is_replayed_when_its_file_is_back_though_another_was_trained_meanwhile`.

**Cost.** None. The ledger keeps four such legs for each device, and a lost disk forgets these notes, as in 951.
