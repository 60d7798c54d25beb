# 973. One flipped bit in `release.json` ended the device

**Showed.** A digit of `sha256` was no longer hexadecimal, and the device ended with a traceback at each start.

**Found by.** A model testing the fixes to adapters.

**Cause.** The file vouched for the weights, and nothing checked the file itself. The memo's hashes had the same fault.

**Fix.** The file has a checksum. If that fails, or an older file's hash is not hexadecimal, the adapter is fetched again. A memo with such a hash counts as unreadable, so the device measures again.

**Test.** `test_no_flipped_bit_changes_what_an_adapter_is_taken_for` and the two tests after it in `tests/gate/test_mishaps.py`. The state machine now flips bits.

**Cost.** One more key in `release.json`. A file from an earlier release has no checksum until it is next written.
