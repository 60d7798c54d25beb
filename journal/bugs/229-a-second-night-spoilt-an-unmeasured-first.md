# 229. One device's second night spoilt an unmeasured first, and was released

**Showed.** Six devices trained a first night, and were switched off before the close. On the second night one device trained 800 lines of one label. The six measured
that version, it was released, and each got 0 of 32 right. The first night's version had a loss of 0.003 on the same examples.

**Found by.** A tester of the device, who was attacking [bug 196's fix](196-an-unmeasured-tail-was-forgotten.md).

**Cause.** A first release has only the base model to beat. That fix kept a tail which the unmeasured night had, but a night without one left nothing to compare with.

**Fix.** A tail then begins where that night ended, so the next verdict measures both versions, and cuts back to the earlier if the later is clearly worse.

**Test.** `tests/coordinator/test_tails.py::test_what_is_trained_after_an_unmeasured_first_night_is_judged_as_a_tail`.

**Cost.** Witnesses measure one more version. A cut sets aside all that was trained since the unmeasured night, and not just the last devices' work.
