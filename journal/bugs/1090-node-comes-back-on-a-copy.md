# 1090. A store node that died came back on a copy of `data`

**Found by** a model testing the fix of bug 1152.

**How it showed.** With `store.blobs = "folder"`, the operator copied `data` ahead of a move, and edited the file while `up` ran. A node that died started on the copy, with a folder of blobs of its own. It called lost what its peers had confirmed, and the night stalled.

**Cause.** A node that saw that its folder was not the noted one was refused only if the new one was empty.

**Fix.** It is refused whatever the new folder holds. A new `up` notes the folders afresh, and so moves all of a machine's nodes together.

**Test.** `test_a_node_moves_to_a_copy_of_data_only_with_its_whole_machine`.

**Cost.** That node stays down until the edit is undone, or `up` is started again. Where the keys' folder takes no writes, an earlier note cannot be renewed, so the former folders must be moved away.
