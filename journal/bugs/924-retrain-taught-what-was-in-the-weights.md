# 924. `retrain` taught what was in the weights

**Found by.** A model testing the operator's tools.

**Showed.** A rollback was undone after `retrain`, and 3,666 acknowledged examples were behind the release, of 1,890. That happened both if it was undone in the next round, and if that round was then retrained in turn.

**Cause.** A device read its orders once a night. And it copied a retrained row again without asking whether the first training was still set aside.

**Fix.** A device that has orders begins its night again when a check-in's reply shows a later rollback or release, before it uses any ticket. A retrained row records the row that it was ordered for, and waits only while none of the orders behind it has lapsed.

**Test.** `tests/device/test_retraining.py`.

**Cost.** Two columns in `examples.db`. The ledger may drop an order after 14 rounds, so from then on the device goes by what it last heard of it.
