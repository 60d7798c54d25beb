# 64. Saved examples were trained again

**Mended** for the queue by [an identity for each example](../example-identity.md), and for followed files by the search below, which was removed with the matching of content and then put back. A device with under 16 telling lines is a stated limit. What follows is of release 0.1.0.

**Showed.** After one night of unreadable files, all but 100,000 lines were new again. So was every conversation whose
turns an application had marked as read. A wiped device with a depot's token joined under a new name, and trained
everything again in silence.

**Found by.** The review of `850ef65`.

**Cause.** Lines that had left the folder were remembered up to a fixed number. A turn's every field was in its digest.
A depot's device is named after its key, which was in the lost folder.

**Fix.** As many gone lines are remembered as the folder ever had, and 100,000 more, the latest to leave first. Only the
fields that templates print are in a turn's digest. A device notes its name outside its state folder, and in its
data folder if it may write there. Without its key it refuses a token for another name.

**Test.** `tests/device/test_once.py`, and `tests/device/test_former_name.py`.

**Cost.** Up to twice the inventory. Tokens carry their name. A wiped device waits for its operator. A hidden file
may appear in the data folder.

**Then: a device that loses every note,** as when its machine is set up afresh and its data folder is read-only. It still joins as a
new one, but finds its old bookmark. Each bookmark is labelled with a keyed hash of the 16 lines up to the last that it covers, and of the
state folder's path. A depot's newcomer is shown the labels' tags, and is given a bookmark only if it shows what its tag was made from.
`tests/device/test_forerunners.py`, and `test_a_machine_that_loses_every_note_trains_nothing_twice_under_its_next_names`, which replaces a test
that asked for the old name of a device with no examples at all.

That costs a new call, 12 bytes of each bookmark, a field in the inventory, and 8 bytes for each device of its depot to a newcomer, each night until it
has saved something. A holder of the depot's key can test a guess at 16 whole examples in a row. Machines of one image that all have the same file
may train it once between them, and not once each. Rounds wait for the old name.

Showing a newcomer all of its depot's bookmarks would have let it test guesses at single examples. Naming a machine by its hardware would shut out
honest devices, since containers share addresses and images share ids.

**Then: a neighbour's bookmark.** A living neighbour whose last 16 lines a newcomer shared was taken for it, and as many of the newcomer's own lines as lay above them
were left unsure. Now a device that has saved a leg since the newcomer joined is passed over, for which the ledger notes when a name joined. One that has not cannot be
told from a lost one. And a thief with the depot's key, who knew 16 lines that newcomers have, could leave a bookmark that crashed them, or whose full filter made all of their
files unsure. A malformed bookmark is now none, and an inherited filter casts no doubt if it is crowded. The thief can still make unsure the files of which it knows lines. It cannot
have an unknown line called saved, which takes its sum.

**Was open** if those 16 lines are gone or have changed, or the state folder's path has, or the device had fewer, or over half of them were repeats.
`test_a_newcomer_with_a_few_lines_trains_none_twice` is expected to fail.

**No fix.** With no note, a machine shows nothing but its examples, and two honest devices can have the same few. Any rule that takes those for
a former name's leaves a neighbour's untrained, and lets a thief confirm guesses at them. The number 16 can be moved, but not removed.
