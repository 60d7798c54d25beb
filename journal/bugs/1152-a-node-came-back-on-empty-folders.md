# 1152. A store node that died after `data` was edited came back on empty folders

**Found by** a model reading the store's code.

**How it showed.** With `store.blobs = "folder"`, the node made a second, empty folder of blobs. One node's word is enough there, so it could confirm blobs that its peers never see, and call theirs lost.

**Cause.** Only `up` and `reload` compared the file with where the disks and the bucket were. A node that is started again reads the file afresh.

**Fix.** The node makes those checks itself, at each start.

**Test.** `test_a_node_that_dies_after_data_was_edited_does_not_come_back_on_empty_folders`.

**Cost.** That node stays down until the edit is undone, or the folders are moved.
