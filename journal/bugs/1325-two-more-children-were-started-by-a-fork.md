# 1325. Two more children were started by a real fork

**Found by** a model looking for the mistake of bug 722 elsewhere.

**How it showed.** It was never seen to fail. The NATS server and the frozen releases were started as `on_night` had been, whose child gRPC's handler for forks could abort.

**Cause.** `preexec_fn`.

**Fix.** All three tie themselves to their parent, by `orphans.tied`.

**Test.** `test_the_nats_server_and_a_frozen_release_start_without_a_fork`.

**Cost.** One more start of a bare interpreter for each.
