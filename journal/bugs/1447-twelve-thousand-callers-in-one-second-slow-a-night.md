# 1447. Twelve thousand callers in one second slow a night

**Found by.** A model running the flood benchmark on 0.2.0 (K37).

**Showed.** The night ran at between a quarter and 60% of its calm rate, where the callers shared six cores with the coordinator. The bar is 90% ([the runs](../flood-benchmark.md#with-the-worker)).

**Cause.** Congestion collapse. The coordinator began 1,536 handshakes at once, so each call took longer than its device would wait, and the device began again. In 30 s of a flood it made 5,177 handshakes and finished no check-in.

**Fix.** It lets callers in only as fast as it takes their first calls. All 12,000 are then heard in two minutes, with one handshake each, and the night loses 36 s ([the runs](../cheap-devices.md#a-flood)).

**Left**, as a limit: during those two minutes, devices that call for every step kept 61 to 77% of their rate, and not 90%.

**Tests.** `test_a_door_lets_callers_in_only_as_fast_as_its_server_answers_their_handshakes`, and the one after it in `tests/wire/test_door.py`. `benchmarks.control_plane.overload` measures the rate.

**Cost.** Someone who knows the knock can slow a coordinator's new connections with fewer sockets than before.
