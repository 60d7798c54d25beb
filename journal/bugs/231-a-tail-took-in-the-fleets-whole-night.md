# 231. After an unmeasured first night, the fleet's whole second night was taken for a tail

**Showed.** In two ways. After a trial night of four lines, a thief's tail on the real night was compared only with the trial's version, and was released: 0 of 32 right.
And a fleet that corrected its labels on the second night had that night cut off, and the old labels released.

**Found by.** A tester of [the fix that caused it](229-a-second-night-spoilt-an-unmeasured-first.md).

**Cause.** The tail that began at the unmeasured night's end lasted through the next, whoever trained. No later tail was noted, and the first night's examples outvoted the second's.

**Fix.** Such a tail ends once devices train together. If they train one at a time, and most witnesses have examples of tonight, only those judge it.

**Test.** `test_once_devices_train_together_again_a_cut_takes_only_their_own_nights_tail`, and the one after it.

**Cost.** A thief that trains beside one honest device on that night is again compared only with the release, or the base model.
