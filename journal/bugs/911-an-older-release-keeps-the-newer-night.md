# 911. Releasing the older of two unmeasured versions kept the newer night

**Showed.** Nights 2 and 3 were unmeasured, and 3 taught a wrong label. The operator released 2. Night 4 began from 3 all the same, and its release gave that label 6 times in 6.

**Found by.** A model testing devices and releases.

**Cause.** Any unmeasured night behind the head was taken for the head.

**Fix.** The later nights are set aside as by a rollback, and `release` says how many examples that is. It is still an approval, and is refused while a round is open.

**Test.** `test_releasing_the_older_of_two_unmeasured_nights_sets_the_newer_aside_and_orders_nothing` in `tests/gate/test_operator.py`.

**Cost.** A sound later night takes a `retrain`.
