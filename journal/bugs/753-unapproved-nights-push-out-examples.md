# 753. Nights that awaited approval pushed out the examples of the released one

**Showed.** Under manual approval of nights 1 and 5, two devices took a release that got 0 of their 40 right. With every night approved they refused it.

**Found by.** A model testing releases.

**Cause.** Devices kept the examples of the last three nights that had *passed*, which counts unapproved ones.

**Fix.** They also keep those of the last three released nights, and of the last three behind their own adapter. See [the design](../the-right-adapter.md).

**Test.** `test_nights_that_await_approval_do_not_push_out_the_released_ones_examples` in `tests/gate/test_mishaps.py`.

**Cost.** While nights await approval, a vote measures up to three more nights' examples.
