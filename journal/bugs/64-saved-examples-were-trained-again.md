# 64. Saved examples were trained again

**Showed.** After one night of unreadable files, all but 100,000 lines were new again. So was every conversation whose
turns an application had marked as read. A wiped device with a depot's token joined under a new name, and trained
everything again in silence.

**Cause.** Lines that had left the folder were remembered up to a fixed number. A turn's every field was in its digest.
A depot's device is named after its key, which was in the lost folder.

**Fix.** As many gone lines are remembered as the folder ever had, and 100,000 more, the latest to leave first. Only the
fields that templates print are in a turn's digest. A device notes its name outside its state folder, and in its
data folder if it may write there. Without its key it refuses a token for another name.

**Test.** `tests/device/test_once.py`, and `tests/device/test_former_name.py`.

**Cost.** Up to twice the inventory. Tokens carry their name. A wiped device waits for its operator. A hidden file
may appear in the data folder.

**Open** for a device that keeps its examples and loses every note, as when its machine is set up afresh and its data
folder is read-only (the shipped unit makes it so) or its examples come from an application. It joins as a new one:
`test_a_machine_that_loses_every_note_does_not_join_under_a_second_name` is expected to fail. The note in the data folder
was the attempt, and closes the case only where that can be written. Two ways through the servers were weighed and not
built. Showing a newcomer its depot's bookmarks would let any holder of the token test guesses at its neighbours'
examples. Naming a machine by its hardware would shut out honest devices, since containers share addresses and images share ids.
