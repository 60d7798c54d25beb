# 1803. A coordinator's restart cut the vote short

**Showed.** Four of six voted after 10 s, which gives the rest until 40 s. After `fleettune restart coordinator` the verdict came at 26 s, and released a night that had ruined the other two's work.

**Found by.** A model testing the core.

**Cause.** The time that the first half took was counted from when this process began to wait, so it was nothing.

**Fix.** It counts from when this coordinator, leading or not, last saw nothing to vote on, or else from the round's close.
At first a leader that was killed every 30 s then gave no verdict at all (1940). Once half have voted, `coordinator.measure_s` now counts from then too.
That left the slower voters no time after an outage longer than it (1980), so they always get what the half has taken since this wait began.

**Test.** `test_slower_voters_have_all_their_time_after_a_fault[a new leader]`, and `test_a_leader_that_keeps_being_restarted_gives_the_slower_voters_no_more_than_measure_s_in_all`.

**Cost.** A restarted coordinator counts the merge and its own absence as the half's time, and so waits longer for an absent voter, within the same limits: about three minutes after an outage of one (1944). Votes that come at once after a restart may have taken a second or the whole outage, and to assume a second would cut slower voters off again. If it keeps being killed, the verdict can take `coordinator.measure_s`.

**Replaced.** All of this timing has gone, and 1944 with it. The deadline counts from the first ticket, which is in the ledger, so a new leader knows when voting began: see [silence is not consent](../silence-is-not-consent.md).
The tests are now `test_slow_voters_are_heard_after_a_fault`, `test_a_leader_that_keeps_being_restarted_keeps_the_deadline` and `test_an_outage_before_the_vote_is_not_waited_again_for_an_absent_voter`.
