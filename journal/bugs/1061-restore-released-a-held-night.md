# 1061. After a restore, a held night was trained again and released

**Found by** a model testing the fix of 921.

**How it showed.** A sound night and a held one came after the backup. Both were trained in one night, which passed.

**Cause.** Only a rollback leaves a note. The guess was that the verdict would hold such a night again, but its evidence is undone with the sound night.

**Fix.** A device also parks the rows of every stint that it has heard to be set aside.

**Test.** `test_a_new_era_trains_a_held_night_only_if_it_had_been_retrained_for_good`.

**Cost.** As for 921.

**Left.** A device that is off from the hold until the restore never hears of it, and the ledger that knew is lost.
