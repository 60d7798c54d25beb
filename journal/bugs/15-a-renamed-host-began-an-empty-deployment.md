# 15. A corrected host name began an empty deployment

**Showed.** After `hosts` was corrected, `up` started three empty store nodes beside the old folders and said that all
was up. Devices were told that they were not enrolled, and erased their held-back examples.

**Found by.** The review of `850ef65`.

**Cause.** A node's folder is named after its host, and nothing looked at the folders that no node claimed.

**Fix.** `up` refuses to start a store node empty beside a store's disk that the file gives to no node, and says to
rename the folders or to move them away. However else a store comes to be empty, a ledger that has no device and was
never restored tells callers to try again, so they erase nothing and go on once it is put back.

That left two ways in. A changed `data` began an empty store too, so each node's keys now have a note of where its disk
was. And the guard on devices ended as soon as one joined the empty ledger, so `enroll` notes the store's identity
beside the authority, and refuses an empty store that has another.

**Test.** `tests/ops/operator/test_second_ledgers.py` and `test_devices_after_a_restore.py`, which also follow that
advice. The empty ledger's is in `tests/device/test_state_folder.py`.

**Cost.** To begin again with no devices under the same authority, remove `authority/store.txt`.
