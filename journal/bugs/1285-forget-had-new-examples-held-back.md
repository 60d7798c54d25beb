# 1285. After `forget`, new examples were held back for the whole night

**Found by.** A model testing examples and secrets, as a lead.

**Showed.** A device saved 380 examples, ran `forget`, and was given 20 more in that round. It held back nearly all of them, and never trained those.

**Cause.** The night's share was compared with the held-back examples that were still there.

**Fix.** Once some of the night's are erased, new examples give only their own share. Counting the erased ones would leave a device that had reached the cap with nothing to measure.

**Test.** `test_examples_that_come_after_forget_hold_back_only_their_own_share`.

**Cost.** Such a device votes on fewer examples that night.
