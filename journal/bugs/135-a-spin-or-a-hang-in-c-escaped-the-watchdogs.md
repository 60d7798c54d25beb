# 135. A job that spins, or a hang in C, escaped the watchdogs

**Showed.** With one of two split servers spinning in a job, its cluster took no step, and would not have for half an hour. A server that hung in C with the
interpreter's lock was left by its callers, but never restarted.

**Found by.** An attack on the first fixes.

**Cause.** Any use of the processor counted as progress. The thread that watches the event loop needs that lock.

**Fix.** The arithmetic notes each matrix or tensor that it begins (`progress.py`), and a job that uses 15 s of the processor without one is stuck, like one that
waits. The watchdog also winds a timer in C, which ends the process after three minutes, with every thread's stack in the log.

**Test.** `tests/test_threads.py`, and the case "spins" in `tests/split/test_long_steps.py`.

**Cost.** A server that is paused for over three minutes restarts when it wakes, [unless it is a store node](169-a-long-pause-ended-a-store-node.md). A new long loop in an aggregator or a split server must note its progress.
A loop that goes on noting progress for ever is not caught, and a coordinator's threads are not watched.

**The fix timed out sound work, and was mended.** A layer's attention is one call, which grows with the square of an example's length. Its gradient took 5.8 s for 8,192 tokens at 1B
widths, so 15 s is passed at about 13,000, or sooner on a slower core. The split server would then have ended every leg. An aggregator's longest stretch grows with the adapter: 3.7 s
at 8B and rank 64, so about 15 s at rank 256, where it would have restarted again and again. A spin is now counted only beyond `footprint.longest_piece_s`: what the largest piece
could take a core a tenth as quick. With the shipped settings that is nothing for the small model, 5 s at 1B and 18 s at 8B. So a spin is found that much later, and under a token limit
of many thousands only after minutes or hours. A job that waits is found as soon as before. `test_a_worker_is_not_stuck_in_the_attention_of_a_very_long_example`.
