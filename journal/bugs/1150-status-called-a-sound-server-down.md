# 1150. `status` called a sound server down

**Found by** a model checking the promises, and traced by one reviewing the code.

**How it showed.** With no fault near, `status` listed a store node as down, and once an aggregator.

**Cause.** A command goes on once it reaches two store nodes. It sampled its links then, and could print that sample later. And it gave a heartbeat 1.5 s, where servers give each other 4 s.

**Fix.** The links are read when the view is made, and a node whose `/health` has just said that it is well is up. `status` waits for each server in the file until it would count as lost.

**Test.** `test_a_store_node_is_down_only_if_it_is_silent_when_status_prints`, `test_a_server_whose_beat_is_only_late_is_waited_for`.

**Cost.** While a server is down, or a store node's `/health` is out of reach, `status` looks for 4 s, not 1.5 to 2.5 s.
