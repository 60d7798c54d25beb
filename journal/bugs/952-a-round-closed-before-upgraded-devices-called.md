# 952. A round closed at its opening on devices that had been upgraded

**Found by** a model testing the fixes for nights.

**How it showed.** Every device had last called as outdated, and started again 10 s after the opening. The round had closed with nothing saved.

**Cause.** Since the fix of bug 902 no round waits for an outdated device, however old that news is.

**Fix.** A round in which nobody has reported stays open. Once some have finished, it still waits for no device that was outdated at its last call, as the manual promises: only a call can show that it was upgraded.

**Test.** `test_a_round_waits_for_a_fleet_that_was_outdated_when_it_last_called`.

**Cost.** A fleet that is wholly outdated keeps its round open for the window.
