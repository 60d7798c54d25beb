# 111. An outage of the whole store moves clusters

**Showed.** With three aggregators and three clusters, four outages of 12 s made ten takeovers, where there was one before bug 46's last fix.
Nothing that was acknowledged is lost, but each takeover costs what a restart does (bug 3).

**Found by.** One of those who made or attacked the first fixes, or read the known limits. Which one was not recorded.

**Cause.** An aggregator that regains the store believes its peers' last word, that they are cut off. Judging by the logs, it may also propose a takeover
before it knows that the store is out of reach, and that lands when the store is back.

**Fix.** One rule, in `aggregator/takeover.py`: an owner's absence counts only from a write that the store commits during it. A standby makes an empty
write at the owner's first missed beat, and takes over if the owner is still absent for the rest of the 4 s. That write has no time limit of its own, so a slow
store delays a takeover and cannot prevent it. Seven outages, of two or three nodes that were paused or killed, made no takeover. Before, the first two made four,
and left every cluster with one aggregator. A paused owner was replaced in 3.1 s, against 3.5.

It replaces a wait of 4 s after the store came into reach, which mended only the first cause: two runs with it had one takeover, and eight.

**Test.** `tests/aggregator/test_cut_off.py`.

**Cost.** An owner that says it is cut off, or that is lost together with the store's leader, is replaced 2.8 s later. A late beat costs each standby an empty write.
