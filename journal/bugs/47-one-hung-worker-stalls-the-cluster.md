# 47. One hung compute thread gives its clusters a step every two minutes

**Showed.** With one of two split servers stuck in a job, no step reached a version for 121 s, again and again.

**Found by.** The review of `850ef65`.

**Cause.** The process still answered pings and sent heartbeats. Only the limit on the call ended the step, and more devices were sent there.

**Fix.** `threads.py` takes a job for stuck when it has used no processor time for 15 s (on a GPU, when it has lasted so long), or for twice as long as
any recent job that did end. A stuck split server leaves its steps, ends its legs, takes no call and fails its health check. It comes back if the job ends,
and exits for the supervisor after five minutes. An aggregator with a stuck thread exits at once, so that a standby takes over.

**Test.** `tests/split/test_long_steps.py`, `tests/test_threads.py`.

**Cost.** A new field in a heartbeat.

**A hole, mended.** A server whose event loop hung was left by its callers, but never restarted. A thread now ends the process, with every thread's stack in the
log, after 120 looks a second apart at a loop that has not turned. A pause does not count.
`test_a_server_ends_if_its_loop_hangs_but_not_if_it_was_only_paused`.
