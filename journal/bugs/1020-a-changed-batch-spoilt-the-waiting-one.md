# 1020. A batch that came again slightly changed spoilt the one that waited

**Found by.** A model testing devices.

**Showed.** An inbox file came again with corrected `label_text`s. It was deleted as taken before, and none of the 200 examples was trained.

**Cause.** Since 930, every batch was known by its examples as 0.2.0 would have read them. So different batches passed for one, and the texts of the second no longer fitted the first's digests.

**Fix.** A batch is known by its very examples. Only one that 0.2.0 added, which the database records, is known by that reading, and its digests follow its texts.

**Test.** `tests/device/test_batches_again.py`.

**Cost.** After a lost disk, a batch that 0.2.0 saved and that now reads otherwise is parked, where it was called saved.
