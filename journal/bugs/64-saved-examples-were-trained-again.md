# 64. Saved examples were trained again

**Showed.** After one night of unreadable files, all but 100,000 lines were new again. So was every conversation whose
turns an application had marked as read. A wiped device with a depot's token joined under a new name, and trained
everything again in silence.

**Cause.** Lines that had left the folder were remembered up to a fixed number. A turn's every field was in its digest.
A depot's device is named after its key, which was in the lost folder.

**Fix.** As many gone lines are remembered as the folder ever had, and 100,000 more, the latest to leave first. Only the
fields that templates print are in a turn's digest. A device notes its name outside its state folder, and without its
key it refuses a token for another name.

**Test.** `tests/device/test_once.py`, and `tests/device/test_former_name.py`.

**Cost.** Up to twice the inventory. Tokens carry their name. A wiped device waits for its operator. A device that loses
the note as well, and keeps its examples, still joins as a new one.
