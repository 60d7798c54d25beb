# NN. Files that could not be read on the night after a lost disk were trained again

**Open** in part: a file that was away when the last update was made, and returns after a loss.

**Showed.** A device that had lost its state folder started before its data disk was mounted, or with one file unreadable. On the
next night it trained those saved examples again. In generated histories of appends, rotations, unreadable nights and losses, 14%
trained something twice.

**Cause.** The bookmark was used once, on whatever could be read then, and thrown away.

**Fix.** If examples are missing and a source was unread, the inventory keeps the bookmark, and searches again when that source is
back. 2.6% of those histories remain. In the two that were looked at, the file was also away when the last update was made, and
the loss came after that. All were reported as missing.

**No fix.** Not for every such file: any file that a device ever deleted may come back, and a bookmark of fixed size cannot know them
all. It has the latest six spans. Putting those that are only unreadable in its filter would narrow this, and was not tried.

**Test.** `tests/device/test_unread_after_a_loss.py`. In `test_bookmark.py`,
`test_a_file_that_was_away_at_the_last_update_before_a_loss_is_not_trained_when_it_returns` is expected to fail.

**Cost.** A field in the inventory's file.
