# 733. An unreadable `lost+found` hid every blob

**Showed.** Each node's `blobs/` was a volume of its own. After a plain restart every blob was "missing", and `scrub` advised giving them up.

**Found by.** A model testing the store.

**Cause.** A node listed all subfolders in one go, once, as it started. It took any error for an empty disk, and was then sure of that.

**Fix.** It lists each store's folder by itself, every second, and enters none whose name no store could have. While it cannot list a store's folder, it fails every client's call about that store with
the folder's name and the reason, which `status` shows too. Once it can, it notes what is there. Its peers still hear what it knows, as from an empty disk, so one such node does not stop the other two.

**Tests.** `tests/store/test_unreadable_folders.py`.

**Cost.** None: the folder was already listed every second.
