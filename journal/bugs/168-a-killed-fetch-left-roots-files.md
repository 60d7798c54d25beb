# 168. A `fetch` by root that was killed left files that the device could not write

**Showed.** Killed in mid-download, it left its draft, and on a first fetch the folder and its lock, as root's.

**Found by.** A tester of the clients, by reading.

**Cause.** The files were handed to the device's user only when the fetch ended.

**Fix.** They are handed over after every change, so before each wait for a server. A kill in the instant of a write can still leave one, which the next `fetch` by root hands over.

**Test.** `test_a_fetch_by_root_that_is_killed_between_pieces_leaves_nothing_of_root_s`.

**Cost.** As root, a look at the adapters' files for each piece.
