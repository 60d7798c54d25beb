# 320. The allowance counted other clusters' callers

**Showed.** A device pulled 560 on a cluster whose median device had 122 examples. The coordinator had allowed 2,240.

**Found by.** The promise check, row G6.

**Mended.** Coordinator, audit and promise check each estimated a median that nobody had recorded, and the coordinator's took in callers with no cluster. The rules now count at a roll call, and the transcript names who was counted.

**Test.** `test_callers_that_have_no_cluster_yet_do_not_raise_an_allowance`.
