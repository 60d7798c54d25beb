# 989. An aggregator's backlog was missed for one heartbeat

**Found by** a model a model running the full tests.

**How it showed.** The test of 810 failed in two full runs. In the first, a leg began while some 550 updates waited.

**Cause.** The heartbeat counted the lobby at one moment. It can be empty then, while the kernel holds the other callers. A starved aggregator's beats can also be over 4 s apart, and the coordinator took that silence for no backlog.

**Fix.** A backlog that has been reported ends only when nobody has been kept waiting for two reports. Silence does not end it.

**Test.** `test_a_backlog_is_not_over_because_the_lobby_is_empty_as_a_heartbeat_is_sent`, `test_a_backlog_is_not_over_because_its_aggregator_beats_late`.

**Cost.** Legs may begin two heartbeats later after a backlog.
