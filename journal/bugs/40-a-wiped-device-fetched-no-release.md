# 40. A wiped device fetched no release

**Showed.** A device that had lost its state folder had no adapter until it had new examples to train.

**Found by.** The review of `850ef65`.

**Cause.** It fetched only if its own notes named a cluster, though `Hello` names the one that it is in.

**Fix.** It follows that one too.

**Test.** `tests/device/test_state_folder.py`.

**Cost.** None.
