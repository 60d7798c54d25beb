# 142. A fetch could fail beside another, or after a kill or a power cut

**Showed.** A whole download that another process cleared away ended in an error. Two fetches with `--base` wrote through one
draft. A draft that a power cut had zeroed left the device without the release until the next round. A kill while an old adapter
was deleted left its `release.json`, and a rollback to it then put a folder with no weights in use. Links and deletions were not
synced, so a withdrawn adapter could come back.

**Found by.** A search of the device and the model's readers.

**Cause.** The draft was trusted outside the lock, and a folder's files were deleted in any order.

**Fix.** The draft is checked under the lock, and one that was resumed and is bad is begun again. `release.json` goes first. Each
change of a link and each deletion is synced.

**Test.** `tests/device/test_fetches.py`. Its power cuts are simulated. With five threads fetching beside a stream of
releases, 1,246 of 7,050 fetches failed before the fix, and none of 10,097 after. A device on ext4 also went through 15 cuts, made by copying its disk's
image in four nights, and saved each example once.

**Cost.** A few more syncs for each release.
