# 754. An order about one version imposed a later release

**Showed.** After `release` of the present release in an open round, two devices took that night's release unmeasured: 0 of 40 right.

**Found by.** A model testing releases.

**Cause.** A device took whatever was offered if its own number was below that of the latest order.

**Fix.** The ledger keeps the ordered weights, and any other release ends the order. Releasing an unmeasured night is now an approval, which overrides no finding and voids no earlier examples. See [the design](../the-right-adapter.md).

**Test.** `test_an_order_does_not_impose_a_later_release` and `test_releasing_an_unmeasured_night_overrides_no_finding` in `tests/gate/test_mishaps.py`.

**Cost.** A field in the ledger. To impose an unmeasured night takes a second `release`.
