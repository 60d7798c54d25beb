# 1907. A device would not start while its inbox was missing

**Found by.** A model testing the fix of bug 1824.

**Showed.** It was restarted with the inbox's card out, and exited. Its queue's 160 examples were not trained, and the round waited for it.

**Cause.** `--inbox` and `--data` had to exist, as a guard against a typing error.

**Fix.** They must exist only until the state folder has joined. After that a missing one is logged and counted in `status`, as when it goes while the device runs.

**Test.** `test_only_a_device_that_has_joined_starts_while_its_folder_is_missing`.

**Cost.** A folder that is mistyped later is reported, and no longer refused.
