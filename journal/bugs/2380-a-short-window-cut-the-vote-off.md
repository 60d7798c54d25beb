# 2380. A short window cut the vote off, and most voters were turned away

**Showed.** With 700 devices and a short window, 86% of `Evaluate` calls were turned away, and every cluster ended `unmeasured`.
`python -m benchmarks.control_plane.votes --window-s 50` repeated it on 48ebc51c: 96% of 1,608 tickets led to a refusal, and not one vote came.

**Cause.** There were three.

- A split server refused all but 32 devices for each core. A voter hung up between its versions, and then competed with all the others for its next one, so nobody finished until nearly all had.
- Each refusal cost a handshake, and the first retries came within a fraction of a second.
- The window's end gave voters 10 s, however many were being served.

**Fix.** Voters wait their turn at the server, the oldest ticket first, on one connection for all their versions. The vote goes on past the window while votes keep coming. [The journal](../getting-votes-through.md) has the options and figures.

**Tests.** `tests/split/test_evaluation_queue.py`, and `test_the_windows_end_does_not_cut_off_voters_while_votes_keep_coming`.

**Cost.** A verdict can come after a short window has ended. If the servers are switched off before it, it comes when they are back.
