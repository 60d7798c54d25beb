# NN. Files that could not be read on the night after a lost disk were trained again

**Showed.** A device that had lost its state folder started before its data disk was mounted, or with one file unreadable. On the
next night it trained those saved examples again. In generated histories of appends, rotations, unreadable nights and losses, 14%
trained something twice.

**Cause.** The bookmark was used once, on whatever could be read then, and thrown away.

**Fix.** If examples are missing and a source was unread, the inventory keeps the bookmark, and searches again when that source is
back. 2.6% of those histories remain. In the two that were looked at, the file was also away when the last update was made, and
the loss came after that. All were reported as missing.

**Test.** `tests/device/test_unread_after_a_loss.py`.

**Cost.** A field in the inventory's file.
