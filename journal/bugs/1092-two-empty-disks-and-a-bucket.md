# 1092. With a bucket, two empty disks never got their claims

**Found by** a model testing the fix of bug 1159, which caused it.

**How it showed.** After two disks were lost and the third was vouched for, `up --only store` never got ready. Both empty nodes blamed a clone.

**Cause.** A node that lacked the bucket's word needed both peers to hold their claims, so each empty node waited for the other.

**Fix.** A node tells its peers when its disk has no word at all. Two such nodes get their claims if the third holds its own. A disk with outdated words, which is what a clone has, still needs both peers. Two empty disks join a store only after a `vouch`.

What remains: a disk whose node has stopped still holds its claim. If it is vouched for elsewhere, beside two empty ones, while its former peers run on, those two are the ones refused.

**Test.** `test_two_empty_disks_get_the_bucket_only_beside_one_that_has_its_claim`.

**Cost.** None in speed or format. The call `claim` has one more answer.
