# 1981. A server's second loss cut the vote short

**Found by.** A model testing the fix of bug 1941.

**Showed.** One coordinator of two was paused twice in a vote. The two voters whose work the night had ruined were calling it the second time. The night was released 3 s into that pause, in 3 runs of 5.

**Cause.** Only a server's first loss counted, so that one which keeps failing would not hold the verdict back.

**Fix.** No verdict comes within 10 s of any loss, which is longer than a caller waits out a silence. That does not begin the voters' time anew.

**Left.** A voter that needs more than the rest of those 10 s after it has turned to another server.

**Test.** `test_each_later_loss_of_a_server_leaves_time_to_call_another`.

**Cost.** With a voter absent, a server that fails every 14 s or oftener holds the verdict back until `coordinator.measure_s`.
