# 404. A twin closes the round on the other

**Showed.** Of two clones, the one with nothing new said that it was done, and the round closed 12 s after it opened. The other had 974 examples. `status` said that every device was done and none was left (seed 616, row D2). They wait for a later round.

**Found by.** [The promise check](../promise-check.md#the-rows-that-had-no-night).

**Cause.** The ledger keeps one backlog for each name, and takes the latest word for it.

**To see it.** The night `clones` of `make promises`. It has no test of its own.
