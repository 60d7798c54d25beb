# 411. A night with an emulated thief failed its audit

**Showed.** Promises 1 and 3 were called broken: the thief's updates were saved, and its device had neither trained nor sent them.

**Found by.** `fleettune audit` on a night of `benchmarks/robustness/thieves.py`.

**Cause.** The servers were right. The emulator's thief wrote nothing of its legs in its history, which the audit of an emulated run takes to be whole.

**Fix.** It records its legs, updates and answers, and they are checked like any device's. Only whether its examples were ever queued is listed as not checked.

**Test.** `test_a_night_passes_its_audit_though_a_thief_saves_more_examples_than_it_has`.
