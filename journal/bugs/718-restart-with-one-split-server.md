# 718. With one split server, `restart` cut every leg

**Showed.** A restart in mid-round cut the legs under way, and devices waited about 40 s. With two split servers, three restarts lost no leg.

**Found by.** A model testing the operator's commands.

**Cause.** `restart` drains the split server before the new aggregator has founded its replica. A draining server was not chosen as a holder, so there was none, and the legs timed out. The server then waited for the old aggregator to read its replica.

**Fix.** A draining server holds the replica if no other can. It already stays until the owner has read its steps. This also covers servers that are stopped in that order by hand, which a wait in `restart` would not.

**Test.** `test_a_draining_split_server_holds_a_new_replica_only_if_there_is_no_other`.

**Cost.** None.
