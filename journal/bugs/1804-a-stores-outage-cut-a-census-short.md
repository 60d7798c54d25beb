# 1804. An outage of the store cut a census short

**Showed.** Two store nodes were paused for 28 s just after centres were proposed. Three devices with a new task were refused as `fits_no_cluster`, and lost the night.

**Found by.** A model testing the core.

**Cause.** The 20 s in which strays must answer ran on while the coordinators turned every call away.

**Fix.** The leader reads the ledger while it waits for them. After a read or a write that stalls, the 20 s begin anew, up to a tenth of the window.

**Test.** `test_strays_that_answer_after_the_stores_outage_found_their_cluster`.

**Left.** Strays that are themselves silent for the whole hearing get no second census for those examples that night, unless another device asks for one. They keep their examples.
Asking again for one that has missed a hearing was not built: a device that always misses it would keep the round open. `test_strays_that_were_silent_throughout_a_hearing_get_another_census` is expected to fail.
