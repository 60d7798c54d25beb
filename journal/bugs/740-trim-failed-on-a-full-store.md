# 740. `trim` failed on a full store, and advised `trim`

**Showed.** With the blobs over their quota, `trim` ended with "The store is full ... run `fleettune trim`".

**Found by.** A model testing the store.

**Cause.** The log is trimmed only behind snapshots, and no room was kept for those.

**Fix.** Snapshots may take a quarter of the blobs' quota whatever the others have taken, and a disk's room down to 68 MB, where other blobs stop at 128. If even that is too little, `trim` names the quota or the disk.

**Tests.** `test_a_store_whose_blobs_fill_their_quota_is_trimmed` and `test_a_nearly_full_disk_takes_a_snapshot_and_no_other_blob`.

**Cost.** A full store may pass its blobs' quota by the snapshots that it takes meanwhile, at most by a quarter.
