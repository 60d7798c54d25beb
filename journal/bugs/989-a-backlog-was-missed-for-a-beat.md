# 989. An aggregator's backlog was missed for one heartbeat

**Found by** a model a model running the full tests.

**How it showed.** The test of 810 failed once: a leg began while some 550 updates waited.

**Cause.** The heartbeat counted the lobby at one moment. It can be empty then, while the kernel holds the other callers.

**Fix.** A backlog that has been reported ends only when nobody has been kept waiting since the last report.

**Test.** `test_a_backlog_is_not_over_because_the_lobby_is_empty_as_a_heartbeat_is_sent`.

**Cost.** Legs may begin one heartbeat later after a backlog.
