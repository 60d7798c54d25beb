# 1720. A cut-off leg is taught twice if its lines come back in a new export

**Found by.** A model testing the fix of [1500](1500-a-cut-off-leg-whose-file-was-away-was-taught-twice.md).

**Showed.** Under `--files unique`, a device died in mid-leg, trained another file while its card was away, and got the same lines back in another order. In two runs 1,318 and 1,360 examples moved the replica, where 1,276 were saved. That breaks promise U17.
It holds if the card comes back unchanged, or is exported again without being away.

**Cause.** `move_unfinished_legs` moves a leg's notes to equal rows only while the leg ends beyond the device's position. The other file has moved the position past that, so `unsaved_passes` keeps the rows that have gone.

**Fix.** After each reading, the notes in `unsaved_passes` move from rows that no longer wait to equal ones that do, whatever the position.

**Test.** The case `unique` of `test_a_cut_off_leg_is_replayed_when_its_file_is_back_though_another_was_trained_meanwhile`.

**Cost.** While a noted row is away, each reading looks for an equal among those that wait.
