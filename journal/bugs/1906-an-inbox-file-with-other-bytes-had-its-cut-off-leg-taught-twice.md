# 1906. An inbox file that came again with other bytes had its cut-off leg taught twice

**Found by.** A model testing the fix of bug 1527.

**Showed.** A device lost its database in mid-leg, and was given the same file compressed anew. 964 examples moved the replica, and 884 were saved.

**Cause.** A leg's note named its rows by their chain, which now begins from the file's bytes.

**Fix.** The note names a named batch by the hash of its name and content. Whether the file is a retry or a new one, the replica has those very examples once.

**Test.** `test_a_lost_disks_leg_is_replayed_from_a_file_that_comes_again_with_other_bytes`.

**Cost.** By reading: an old or cloned disk that has only the beginning of a kept inbox file, which has grown since, does not know its rows in the note.
