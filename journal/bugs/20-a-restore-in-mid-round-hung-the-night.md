# 20. A restore in mid-round hung the night

**Showed.** A device that had finished, and waited to measure, never trained what a restore had lost. The round waited
for it until the window ended.

**Found by.** The review of `850ef65`.

**Cause.** Only `Hello` told a device of a restore, and one that waits to measure, or is training, does not call it.

**Fix.** `CheckIn` and `Measure` name the era in which the device's night began. In a later one they are refused as
`new_era`, and the device begins its night again. It notes the new epoch only once that night is done, so a failure in
between does not make it skip the round. One that stays for the releases of its last night takes part once more.

**Test.** `tests/ops/operator/test_devices_after_a_restore.py`.

**Cost.** A field in two requests, and a reason.
