# 157. Files that could not be read on the night after a lost disk were trained again

**Mended for the queue** by [an identity for each example](../example-identity.md). A queue is not read again after a loss. Followed files that return are found by the bookmark's 24 spans; lines picked out of one across a loss are a stated limit. Test: `tests/device/test_catching_up.py`. What follows is of release 0.1.0.

**Showed.** A device that had lost its state folder started before its data disk was mounted, or with one file unreadable. On the
next night it trained those saved examples again. In generated histories of appends, rotations, unreadable nights and losses, 14%
trained something twice.

**Found by.** A search of the device and the model's readers.

**Cause.** The bookmark was used once, on whatever could be read then, and thrown away.

**Fix.** If examples are missing and a source was unread, the inventory keeps the bookmark, and searches again when that source is
back. 2.6% of those histories remain. In the two that were looked at, the file was also away when the last update was made, and
the loss came after that. All were reported as missing.

**Then: files that were away at the last update, or rewritten since.** The bookmark now has 64 samples: up to eight lines of each of the latest files,
present or gone. A device keeps those that it has not met, and passes them on in its own bookmarks. A file in which one turns up, on any later night, is
unsure. Where lines repeat, a sample is a run of four that do not. Of 400 histories with losses and unreadable nights 6 trained something twice, and now
none does. With arbitrary rewrites too it was 38, and is 5, all reported. Histories with no loss, or with only appends, rotations and deletions, are unchanged.

**No fix** for the rest. To know any few of n lines takes some bits for each, and a bookmark that grew with a device's lines would make the ledger
grow with the fleet's data. Taking all new lines for unsure whenever saved ones are missing would stop every device that deletes its saved files.

**Test.** `tests/device/test_unread_after_a_loss.py` and `test_bookmark.py`. In that,
`test_a_few_lines_that_were_picked_out_of_a_saved_file_before_a_loss_are_not_trained_again` is expected to fail.

**Cost.** Two fields in the inventory's file, and up to 256 bytes of the bookmark. A rewritten file's new lines are unsure with its old ones.
