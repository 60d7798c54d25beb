# 14. A backup in mid-round lacked every head

**Showed.** Over a slow link, the sweep deleted each head before the backup reached it. The command ended with 0. Restored, the adapters were untrained and the examples still counted as saved.

**Found by.** The review of `850ef65`.

**Cause.** The backup copied every listed blob, dead ones first, nothing held the sweep back, and nothing checked the result.

**Fix.** It replays the log as it copies it, pins what the ledger needs (`store/pins.py`), and copies only that, a chunk at a time. Without a head or a release it fails and empties its folder. It also refuses a used folder, writes private files, and takes its date from the ledger, which was 1970 after a `trim`.

At first a lost lead or optimizer counted as a lost version. Versions share an optimizer, so no rollback helped, and a restore dropped sound weights. Now the backup names the loss, and the version is restored without that part.

**Test.** `tests/ops/operator/test_backups.py`, `test_restoring.py`.

**Cost.** The store keeps one more set of heads while a backup runs. The manifest has a new field, `store`. A deployment that has lost a head cannot be backed up until that task is rolled back or retired.
