# 22. An adapter that did not fit filled the device's disk for good

**Showed.** The download took the disk's last byte and left its draft there. The device never trained again, and the
application's own writes failed.

**Found by.** The review of `850ef65`.

**Cause.** Nothing looked at the room, and a draft was kept after every failure so that the download could resume.

**Fix.** Before each piece of an adapter or of the model, the disk must have room for the rest and 64 MB to spare, or a
tenth of a smaller disk. If a write of an adapter fails all the same, its draft and any half-made folder are removed.
Older copies and abandoned drafts go before a download begins. The draft of a part of the model at first stayed after such a failure, as
under a quota, and is now removed too.

**Test.** `tests/device/test_state_folder.py`.

**Cost.** A device with less room than that downloads nothing, and says so.
