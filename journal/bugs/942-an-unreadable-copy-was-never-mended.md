# 942. A blob's file that could not be opened was never mended

**Found by** a model testing the store's fixes.

**How it showed.** `scrub` named the copy and left it, though both peers had it. With blobs in a folder, commands failed and named no file.

**Cause.** Only a file that was missing counted as a bad copy.

**Fix.** A check replaces such a copy with a peer's. With no peer's it is still not taken for lost, and the error names the file. So in a folder the operator mends or removes that file.

**Test.** `test_a_file_that_cannot_be_opened_is_mended_from_a_peer_or_else_named`.

**Cost.** None.
