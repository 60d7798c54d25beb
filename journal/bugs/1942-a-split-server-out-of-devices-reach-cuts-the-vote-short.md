# 1942. A night was released while its victims were still voting

**Showed.** Devices could not reach one split server of two, which still reached the store. A slower voter was sent there, and a night that had ruined its work was released.
It needed no fault: if half had voted at 5 s, the verdict came at 25 s, and a slow scanner may need 50. Four ruined voters of ten, unheard, gave `released` with no caveat.

**Found by.** A model testing the fix of [1805](1805-a-paused-split-server-cut-the-vote-short.md).

**Cause.** The leader guessed from the first half's speed whether the rest were slow or gone, and counted those that it gave up as content.

**Fix.** Each voter's ticket is in the ledger, and a voter that is not heard objects: see [silence is not consent](../silence-is-not-consent.md).

**Test.** `tests/gate/test_silence.py`, and `test_a_voter_has_time_to_give_up_a_split_server_that_beats_but_is_out_of_its_reach` there.

**Cost.** In a small fleet, a voter that dies with a ticket puts the verdict off to the deadline, and the night then waits.
