# 1233. After a change to or from `--files replace`, a wiped device trained unchanged files again

**Showed.** 266 examples were saved where 152 is right, and none was parked.

**Found by.** A model testing the device.

**Cause.** A file's chains are salted if it is first read under `replace`. A new disk salts by today's option, and the bookmark by that of the time.

**Fix.** The difference of a span's two chains does not depend on the salt, so it finds the lines, and they are parked. Older files are looked up in the filter under both salts. See [the decision](../files-that-change-across-a-loss.md).

**Test.** `tests/device/test_files_changed_across_a_loss.py`.

**Cost.** The user must run `fleettune queue drop`.
