# 213. An aggregator that reached one store node took every cluster, again and again

**Showed.** One machine could not dial the other two store nodes. In 90 s its aggregator and the others took the cluster from one another 26 times, and no version came for 76 s.
In a night of three clusters all of them stalled, and a device waited 33 s.

**Found by.** The promise check (F3 and F6), seed 71003.

**Cause.** A server's heartbeats go to two nodes of three, so one time in nine that aggregator heard neither peer. With no other candidate it made itself every cluster's heir,
although it knew that it could take no step. The others heard that it was cut off, and took the clusters back.

**Fix.** An aggregator that reaches no majority of the store takes nothing, and counts its peers' absence afresh once it does.

**Test.** `test_one_that_reaches_a_single_node_and_hears_no_peer_there_takes_nothing`.

**Cost.** None.
