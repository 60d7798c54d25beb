# 990. A starved aggregator can still jam on a busy machine

**Found by** a model running the test of 810 beside other tests.

**How it showed.** In three runs of three, an aggregator with 5% of a core did not take in 40 updates in 120 s. With less load the same test had drained all 600 in about a minute.

**Open.** It is not traced. Its fixed work may use up that share on slower cores.

**Test.** `test_a_starved_aggregator_works_off_a_standing_backlog_and_no_leg_begins_until_it_has`, with its limits unchanged. It is an expected failure that may pass, **so it does not guard 810 until this is mended**.
