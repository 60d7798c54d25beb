# 940. After `scrub --give-up`, a device swapped its sound adapter for the older release

**Showed.** Night 2 taught two new labels, and its release was given up. One or two of three devices took night 1's: 40 of 40 right on those labels became 0.

**Found by.** A model testing the store's fixes.

**Cause.** A device takes a release unless its few examples show it to be clearly worse, since the verdict speaks for it. No verdict speaks for an older release over a later one.

**Fix.** The offer says that it is older than the device's lost weights, and the device then keeps those unless it is ordered.

**Test.** `test_a_lost_release_is_not_swapped_for_an_earlier_one_without_an_order` in `tests/gate/test_mishaps.py`.

**Cost.** A field in the offer.
