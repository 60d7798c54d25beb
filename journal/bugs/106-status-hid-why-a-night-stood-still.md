# 106. Status hid why a night stood still, and believed any device's count

**Showed.** `status` said nothing when no version fitted `store.max_gb`, or when the deployment listed no split server. One device made it say that 8,589,934,462 examples were left.

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** It judged the store only by the share that was in use. It missed only the roles that the file listed. It added up what devices claimed.

**Fix.** An aggregator's heartbeat says that the store has had no room for a version. Every role is awaited. A claim of over 1,000 times the usual examples is shown apart, with its device's name.

**Test.** The last three of `tests/ops/console/test_status.py`.

**Cost.** A field in the heartbeat, and one in `status --json`.
