# 1604. A census did not hear a stray that was rehearsing, and founded nothing

**Found by.** A model testing side clusters, which saw two devices with 75 examples each of a new task found no cluster.

**Showed.** Two of four devices had 55 or 75 such examples, after 40 of a declared task. On 2 of 8 such nights on real processes, both were refused as `fits_no_cluster` after a stall of 20 s. All 12 nights without the declared task's examples founded a cluster, as did all of 372 simulated fleets, which do not rehearse.

**Cause.** A cycle, since the fix of 582. The first stray waited for founders, and rehearsed meanwhile. The second asked for a census, and still counted as at work in its former cluster, so the first was given leg after leg to keep it company. It made no check-in of its own, never weighed the proposed centres, and the census timed out with one witness.

**Fix.** A stray gets no rehearsal until it has weighed the present centres. A census waits for one that is still in such a leg, for up to a tenth of the window.

**Tests.** `tests/coordinator/test_rehearsing_strays.py`. On real processes, 18 nights of 18 with 55 examples then founded a cluster, and a stray rehearsed in 15 of them.

**Cost.** A census can last until a rehearsal ends. A stray that is killed in one delays it by 110 s, where it was 20 s, and one that dawdles by a tenth of the window.
