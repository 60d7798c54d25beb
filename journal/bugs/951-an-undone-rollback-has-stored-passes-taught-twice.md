# 951. After a rollback is undone, `retrain` teaches a cut-off leg's stored passes twice

**Showed.** A device died in a leg of night 2, which was rolled back, so it trained those examples anew in night 3. The rollback was undone, and night 3 retrained: 643 examples moved the head, of 541.

**Found by.** A model testing the fix of bug 705.

**Cause.** The next leg replaces the device's `taught`, so nobody remembers that those rows are in two stints.

**Fix.** A coordinator tells a device of its stored passes even while they are set aside, and the device notes those rows before it trains them anew. Each hello says which stints are set aside, and which have come back. An order is not for a row while any of its passes is in one that has come back.

The count of examples that are set aside is unchanged. It is of acknowledged training that the head lacks, which is how `audit` checks it, so it includes these rows.

**Test.** `test_examples_that_were_trained_anew_are_retrained_only_while_their_first_passes_are_set_aside`.

**Cost.** Two tables in `examples.db`, and about 15 bytes in each hello for each such stint. The rows are not replayed, so the device's own layers lack them.

**The rest.** A device that had trained only some of those rows anew when the rollback was undone trained the others as new, since the ledger had room for one replay a device. It now keeps four earlier ones. A check-in names the legs whose rows still wait, and the device replays one that has come back. A leg's line in the archive says which it replays, for `audit`. The test is `test_examples_that_still_wait_are_replayed_once_their_first_passes_are_back`.

**A lost disk.** One that was then wiped, or put back from an image, trained the others again, since only it had known those legs' rows. The ledger now keeps the encrypted note of each of the four, and sends them with the bookmark. The disk notes the rows that their hashes prove, and the bookmark says which are saved. In the case `lost` of that test 8 examples move the replica, where 16 did. It costs up to four more notes in a device's state, of 208 bytes for one long file and 3,088 at most.

**Left.** The limits of [1107](1107-a-lost-disks-leg-was-taught-twice.md): the new disk needs those lines as they were, and here at its first reading. A device that has never saved an example gets no bookmark, and hears only of its latest leg.
