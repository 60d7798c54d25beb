# 1024. An inbox file that had grown was trained twice after a lost disk

**Found by.** A model testing devices.

**Showed.** 190 of its 100 lines were saved.

**Cause.** A batch's hashes begin from what was first taken of it, so the whole file matched no span.

**Fix.** A span's name is the hash of its batch's name and content. A batch is parked if any beginning of it has an unmatched span's name. It is not called saved, since a new file may begin with an earlier one.

A file of which less has come again than was first taken cannot be told, nor a grown one that is older than the bookmark's spans.

**Test.** `tests/device/test_batches_again.py`.

**Cost.** After a lost disk, each reading hashes the waiting batches once more.
