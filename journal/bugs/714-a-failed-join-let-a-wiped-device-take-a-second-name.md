# 714. A failed join let a wiped device take a second name

**Showed.** A wiped device refused its depot's token. After one try with an expired token it accepted it, and saved its examples again.

**Found by.** A model testing privacy, on `66e4b0a1`.

**Cause.** "There is a key file" stood for "this device has joined", and a failed join leaves one.

**Fix.** That of [bug 713](713-a-device-took-a-second-name.md). Every join goes through `join_as_itself`, which says what names the device has had.

**Test.** `test_a_failed_join_does_not_make_a_wiped_device_forget_its_name`, in `tests/security/test_one_name.py`.

**Cost.** The refusal needs a coordinator that answers.
