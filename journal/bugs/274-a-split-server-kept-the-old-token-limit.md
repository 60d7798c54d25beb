# 274. A split server that kept the old token limit refused every measurement

**Showed.** `token_limit` was raised from 192 to 384 as the documents say, and `fleettune restart` does not reach a lent server. No device could measure there, so the night was not released.
A device with one long example was refused leg after leg, and kept the round open. `status` named nothing.

**Found by.** A tester of the operator's commands.

**Cause.** Devices pack by the coordinator's limit, a split server refuses by its own, and nothing compared them. `lend` heard the settings only once.

**Fix.** Heartbeats carry `token_limit` and `recipe.batch`. A coordinator gives no leg and no measurement to a split server with less of either than it has, and `status` names that server.
`lend` goes on listening, and restarts its servers when those two change. No server refuses to start over them, so a restart may go in any order.

**Test.** `tests/ops/operator/test_changing_sizes.py`, `tests/coordinator/test_fit_servers.py`, and `test_it_names_a_split_server_whose_token_limit_is_too_low_for_any_work` in `tests/ops/console/test_status.py`.

**Cost.** One more field in a heartbeat. A split server that was given a lower limit on purpose gets no work at all, even short examples. So if the file's limit is raised, and only the coordinators happen to restart on it, nothing trains until `fleettune restart`, as `status` says. Before, short examples trained and nothing was measured. The pool is away for some seconds after a change.
