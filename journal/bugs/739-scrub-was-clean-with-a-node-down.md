# 739. After `trim`, `scrub` was clean with a node down, and `audit` failed

**Showed.** With blobs in a folder and no record since a trim, `scrub` said "Every copy is sound." of a paused node. `audit` ended with code 1. A version's damaged lower layers passed a scrub too.

**Found by.** A model testing the store.

**Cause.** The scrub asked nodes only for entries, and there were none. It passed over any lost blob that the ledger does not name. The audit called an empty log an error.

**Fix.** Each node must answer, and say that its log is whole. Lower layers that are listed are checked like snapshots: `--from` puts them back, and `--give-up` deletes them. An audit of no records says "NOT CHECKED", with code 0.

**Tests.** Three in `tests/ops/operator/test_store_cures.py`.

**Cost.** None.
