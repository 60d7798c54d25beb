# 1060. A rebase left out examples that had been retrained

**Found by** a model testing the fix of 921.

**How it showed.** A night was rolled back, retrained and released. After a rebase its 200 examples were parked.

**Cause.** That fix took a leg's being set aside for the operator's last word on its rows.

**Fix.** A row is spared if a copy of it waits or is saved, and is not set aside itself.

**Test.** `test_a_new_era_trains_a_held_night_only_if_it_had_been_retrained_for_good`.

**Cost.** None.
