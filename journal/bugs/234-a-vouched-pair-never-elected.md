# 234. A vouched pair never elected, and nothing said why

**Showed.** The test of a node that will never return failed once under load, and its message was lost. With one survivor held back while the streams were first made, its steps fail in two runs of two: both vouched nodes start, and no write is ever answered.

**Found by.** The test suite.

**Cause.** Two nodes acknowledge the first writes, so the third may have no log of a stream yet. NATS counts the vote of an empty log only if all three vote.
The gate knows that, and copies the log when it sees all three disks. But a vouched node started without looking at its own.

**Fix.** A sound disk that lacks a log does not start on the operator's word. Its gate says so, and asks for an empty node in the lost one's place, with which the store goes on and loses nothing.
[The pair alone still cannot go on](260-a-vouched-pair-needs-a-third-node.md).

**Test.** `test_a_survivor_with_no_log_yet_asks_for_a_third_node_and_goes_on_with_an_empty_one`, in `tests/store/test_gate.py`.
The test that failed took for granted that both survivors had joined. It now waits for that before its first write, so a survivor may still lack the writes.

Its write after the restart took 12 to 20 s on crowded cores, where a client waits 30. That may have been the one failure instead, and is unchanged.

**Cost.** None.
