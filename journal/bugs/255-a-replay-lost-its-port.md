# 255. A replay's server lost its port, and the gate waited five minutes for it

**Showed.** `test_a_log_is_replayed_only_as_far_as_it_is_known_to_be_committed` failed once on a crowded machine, with "JetStream system temporarily unavailable". Its servers' logs were not kept.
Load alone did not repeat that, in 70 runs. Beside a process that opened some thousand connections a second, 2 of 20 runs hung, each with "address already in use" in one server's log.

**Found by.** The test suite.

**Cause.** A replay chose free ports among those that the kernel gives to new connections, let go of them, copied the stream, and only then started its servers.
One that found its port taken ended, and the other had no quorum. A gate would have tried again after 300 s, with the store down meanwhile.

**Fix.** The ports stay bound until the replay is over, in a way that lets a server listen on them.

**Test.** `tests/store/test_replay.py::test_no_new_connection_can_take_the_ports_of_a_replays_servers`.

**Cost.** None.
