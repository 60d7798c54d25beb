# 718. With one split server, `restart` cuts every leg

**Showed.** A restart in mid-round cut the legs under way, and devices waited about 40 s. With two split servers, three restarts lost no leg.

**Found by.** A model testing the operator's commands.

**Cause.** `restart` drains the split server before the new aggregator has founded its replica. A draining server is not chosen as a holder, so there is none, and the legs time out. The server then waits for the old aggregator to read its replica.

**Open.** No fix was tried. The test asks that a draining server may hold when there is no other. If `restart` waits for the replica instead, it needs another test.

**Test.** An expected failure in `tests/ops/test_open_bugs.py`.
