# 76. A cloud host's name failed `init`, and barred every retry

**Showed.** A host of over 38 characters failed `init` after `authority/` was written, and each later `init` in that
folder was refused.

**Found by.** The review of `850ef65`.

**Cause.** A server's name holds its host's, and must fit a certificate's 64 bytes. Nothing removed a half-made
authority.

**Fix.** A long host is cut in a server's name, and ends in a part of its hash. A host that no certificate can name is
refused first. The file is written first as `cluster.unfinished` and renamed last, and until then the authority that it
names may be made anew. Removing the authority after a failure was tried first, and did not outlast a kill.

**Test.** `tests/ops/operator/test_founding.py`.

**Cost.** None.
