# 1890. An emulated device paid for an import out of its allowance

**Found by.** A model repeating tests to find those that fail now and then.

**Showed.** `test_each_trouble_really_happens` failed, since its tiny device ended over its memory cap before it could be refused. Python had no cached bytecode in that run. Without it, 15 of 16 such devices ended. With it they used up to 3 MB of their 6.

**Cause.** A device's second look at its fingerprint makes numpy import `numpy.ma`. The fork server's warming did not, so each device imported it under its own cap.

**Fix.** The fork server imports it. With no cached bytecode, all 16 then lived, and none grew.

**Test.** `test_a_device_that_calls_again_pays_for_no_import_out_of_its_allowance`.

**Cost.** None.
