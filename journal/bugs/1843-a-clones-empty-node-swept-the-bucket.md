# 1843. A clone with an empty node in its second group deleted the original's blobs

**Found by.** A model testing the operator's commands.

**Showed.** A store had six nodes and a bucket. On a clone of the machine, one node of the second group had an empty disk. A trial `rebase` there deleted an evaluation set and a version of the original.

**Cause.** Outside the first group, an empty disk makes up an identity of its own. So it found no [claim](1159-a-clone-swept-the-originals-bucket.md) under its name, and took one.

**Fix.** Puts and deletions in a bucket go through the first group alone, whose claims are under the store's name.

Having an empty node ask its peers was reasoned about, and not built. It would still admit three empty disks.

**Test.** `test_only_the_first_group_writes_to_a_bucket_since_an_empty_node_of_another_may_be_a_clones`.

**Cost.** With a bucket, more groups spread only the reads. That was not measured.
