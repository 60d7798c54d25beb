# 581. `up` ends if the blobs' disk is missing as it starts

**Showed.** After a power cut, the blobs' folder was unmounted for 15 s while `fleettune up` was still starting. It ended with code 1 and one line, and stopped all six servers. Nothing was lost.

**Found by.** The promise check, seed 1101, as a breach of F11.

**Cause.** A store node cannot tell a late disk from a lost one, and leaves that to the operator.

**Fix.** With bug 734: `up` names the missing folder, and waits.

**Test.** `tests/ops/operator/test_one_bad_disk.py`.
