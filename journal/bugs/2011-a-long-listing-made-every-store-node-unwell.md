# 2011. A long listing of a bucket made every store node look unwell

**How it showed.** With 20,000 blobs and 0.15 s a page, `status` called all three nodes slow.

**Cause.** A node's health, and its puts, waited for a listing of the whole store.

**Fix.** The bucket is counted in the background. [The options](../outside-services.md#the-bucket).

**Test.** The last two in `tests/store/test_awkward_buckets.py`.

**Cost.** What other nodes have put is counted later, by one listing's time, so a bucket can pass its quota by that much.
