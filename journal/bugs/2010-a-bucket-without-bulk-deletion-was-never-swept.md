# 2010. A bucket without bulk deletion was never swept, and nothing said so

**How it showed.** Merged updates stayed in the bucket until the quota was used up.

**Cause.** The client deleted by `DeleteObjects`, which some providers lack, and the sweep hid its failure.

**Fix.** Blobs are deleted singly. A node whose deletion fails says so in its health. [The options](../outside-services.md#the-bucket).

**Test.** The first two in `tests/store/test_awkward_buckets.py`.

**Cost.** One request for each blob, in place of one for a thousand.
