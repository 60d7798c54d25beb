# 1804. An outage of the store cut a census short

**Showed.** Two store nodes were paused for 28 s just after centres were proposed. Three devices with a new task were refused as `fits_no_cluster`, and lost the night. So were devices that were themselves silent for a whole hearing.

**Found by.** A model testing the core.

**Cause.** The 20 s in which strays must answer ran on while the coordinators turned every call away. And a census counted as done for every stray that had asked for it, whether or not it had heard that one.

**Fix.** The leader reads the ledger while it waits for them. After a read or a write that stalls, the 20 s begin anew, up to a tenth of the window.
The record that ends a census names the strays that it did not hear, and each of those asks for another when it calls again. That census waits for the others that were silent too, since one alone has no quorum.

**Test.** `tests/coordinator/test_census_through_outages.py`.

**Left.** A device gets one such second census a night, or one that misses every hearing would keep the round open. A device that was heard, and lacked a quorum only because the others were silent, may be refused before they are back. Both keep their examples.
