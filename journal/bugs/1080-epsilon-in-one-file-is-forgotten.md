# 1080. After a restart, an ε in one machine's file is forgotten

**Found by.** A model testing the fix of bug 1131.

**Showed.** Of two coordinators' files, one got `privacy.epsilon`, and no round was to open. Both machines restarted. That coordinator refused to start, and the other opened a night without noise.

**Cause.** What others want is known only from heartbeats, and a coordinator whose ε is not in force exits before its first. A rule for secrets that one file alone has is lost likewise, while its machine is down.

`fleettune open` looked only at its own machine's file, so it opened a round that running coordinators refused to.

**Fix.** The ledger keeps what each coordinator's file last asked for, and its rules reject any opening under a weaker guarantee, whoever proposes it. Heartbeats no longer carry it. A server that refuses to start for its ε records it first, in its machine's coordinator's name, since `up` then ends that one too. Rules for secrets are kept encrypted under the servers' key.

A wish is taken back by its coordinator, unless that was replaced. A rebase ends every wish for an ε. That of a coordinator which has left the deployment is dropped by `fleettune open`, or by a coordinator whose own `[privacy]` has just been edited.

**Test.** `tests/coordinator/test_wanted_privacy.py`, above all `test_no_scheduled_round_opens_after_a_server_has_refused_to_start_for_its_new_epsilon` and `test_open_heeds_another_machines_epsilon_until_that_machine_is_removed`.

**Cost.** After `rebase --end-privacy`, a machine that starts with the old file stops the rounds until it has the new one.

**Left.** Nothing can know of a file that no server has read, or of one that was read only after a backup that is restored while its machine is down. A machine with no coordinator only refuses to start.
