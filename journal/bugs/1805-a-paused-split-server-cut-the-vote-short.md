# 1805. One paused split server of two cut the vote short

**Showed.** A slower voter was sent to the paused server, and lost 8 s to its silence. The verdict did not wait, and released a night that had ruined its work.

**Found by.** A model testing the core.

**Cause.** The voters' time began anew only if no split server at all was serving.

**Fix.** It does so when one that was serving is lost, or a coordinator is, whose pause did the same (1943). While one has missed a beat, the verdict waits to see whether it is.
At first every loss counted, so a server that kept failing held the verdict back until `coordinator.measure_s` (1941). Now each server's counts once in a vote.

**Test.** `test_slower_voters_have_all_their_time_after_a_fault`, and the one after it.

**Cost.** If a voter is absent and a server is lost in the window's last 10 s, the verdict comes after the window.
