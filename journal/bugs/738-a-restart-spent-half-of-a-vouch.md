# 738. A restart spent half of a `vouch`, and commands then hung

**Showed.** A node was vouched for and restarted before its peer. The pair's log ran, but no blob could be listed, and `enroll` warned for ever.

**Found by.** A model testing the store.

**Cause.** The blobs used up their note of the operator's word at once, and the log only when it started. Commands waited for the ledger as servers do, with no end.

**Fix.** The blobs' note stays as long as the log's. A command that has failed to read the ledger for 30 s ends with the cause.

**Tests.** `test_a_vouch_outlasts_restarts_until_the_log_has_used_it` and `test_a_command_that_cannot_read_the_ledger_ends_with_the_cause`.

**Cost.** A command no longer waits out a long outage that begins just after it has connected.
