# 964. `retrain --round` left out examples that were in no live version

**Found by.** A model testing the fixes to devices' examples.

**Showed.** Round 2 was retrained in round 3, came back for a while, and was set aside again with round 3. `retrain --round 3` trained 114 of 690.

**Cause.** 924's fix took the lack of a standing order for round 2 to mean that round 2 was in the adapter.

**Fix.** The ledger records which later stints were ordered since a stint was set aside, and each order names those earlier stints. Sending all that is set aside now would not do: an old order would then undo a later rollback.

**Test.** `test_an_order_is_for_retrained_examples_whose_first_night_was_set_aside_again_before_it`, and its ledger's half in `tests/ledger/test_set_aside.py`.

**Cost.** One field in `Stint`, and one in the `Retrain` message.
