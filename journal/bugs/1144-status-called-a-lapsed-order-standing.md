# 1144. `status` called a night ordered to be retrained after the order had lapsed

**Showed.** After a rollback, `retrain`, the rollback's undoing and a second rollback, `status` said "ordered to be trained again". No device had the order (761).

**Found by.** A model adding to `status` the round in which `retrain` lapses.

**Cause.** It looked for the order's record, and not whether the order stands.

**Fix.** It asks the ledger's rule. For a night with no order, it says until which round one can be given.

**Test.** `test_status_does_not_call_a_night_ordered_after_its_order_has_lapsed`.

**Cost.** None.
