# 1942. A split server that devices cannot reach cuts the vote short

**Showed.** Devices could not reach one split server of two, which still reached the store. A slower voter was sent there, and a night that had ruined its work was released.

**Found by.** A model testing the fix of [1805](1805-a-paused-split-server-cut-the-vote-short.md).

**Cause.** The server still beats, so its silence counts as the voter's own time.

**Open.** No fix was tried. The leader would have to wait for voters that hold a ticket, but any coordinator may issue one, and none is recorded.

**Test.** `test_a_voter_has_time_to_give_up_a_split_server_that_beats_but_is_out_of_its_reach`, expected to fail.
