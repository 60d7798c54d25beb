# 1222. A cut-off leg is taught twice if its file changes

**Found by.** A model testing devices.

**Showed.** A device was killed in mid-leg, and its file was mended, sorted or replaced by a copy before it returned. 673 to 693 examples moved the replica, and 584 were saved.

**Cause.** The leg's rows were known by number, and replayed only if those very rows still waited.

**Fix.** After each reading, a row of an unfinished leg that no longer waits gives its place to its heir, or else to one waiting line with the same content. An honest repeat may so stand in for a line that has gone. The replica then has that content as often as it is acknowledged. The change is stored, so that a replay in several legs takes no second stand-in. Under `privacy.epsilon` equal lines are still parked: the first try replayed them there too, and a test of that guarantee caught it.

**Test.** `test_a_cut_off_legs_lines_are_replayed_after_their_file_has_changed`.

**Cost.** A query for each unfinished leg, at each reading.
