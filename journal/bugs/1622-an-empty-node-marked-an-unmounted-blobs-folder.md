# 1622. A node with an empty disk marked a blobs' folder that was not mounted

**Found by** a model reading the store's code. It was not run on real servers.

**How it showed.** With `store.blobs = "folder"` and that disk not mounted, nodes wait for it. But one with an empty disk passed the check, and would mark the empty mount point. Its peers would then start on that, and write blobs which the mount later hides.

**Cause.** Only a node's own note said that the store had used the folder.

**Fix.** If the folder has no mark, an empty node also reads the notes of the nodes beside it, and waits as they do.

**Test.** `tests/store/test_unmounted_blobs.py`.

**Cost.** None.
