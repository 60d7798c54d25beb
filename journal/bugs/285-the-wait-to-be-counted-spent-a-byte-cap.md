# 285. The wait to be counted spent a device's byte cap

**Showed.** With `idle_call_s = 300` and one device switched off, another called twice a second for five minutes. Under a cap of 2 MB it then saved 70 examples of 95.

**Found by.** A tester of the fix for [bug 245](245-the-smaller-of-a-pair-was-failed-in-silence.md), which caused it.

**Cause.** The wait between calls was fixed.

**Fix.** It is a tenth of the round's age.

**Test.** `test_its_calls_grow_rarer_meanwhile_since_they_count_against_its_byte_cap`.

**Cost.** The wait can last a tenth longer.
