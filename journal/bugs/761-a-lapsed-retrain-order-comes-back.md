# 761. A lapsed `retrain` order came back at a later rollback

**Showed.** `retrain` of a held night, then `release` of it, and later `rollback`: every device trained the wrong labels again, with no order.

**Found by.** A model testing releases.

**Cause.** An order was given out whenever any work of its round was set aside, for whatever later reason.

**Fix.** Work that is set aside anew awaits an order of its own.

**Test.** `test_an_order_to_retrain_is_not_for_what_is_set_aside_after_it` in `tests/ledger/test_set_aside.py`.

**Cost.** A field in the ledger.
