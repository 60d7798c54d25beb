# A job that spins, or a hang in C, escaped the watchdogs

**Showed.** With one of two split servers spinning in a job, its cluster took no step, and would not have for half an hour. A server that hung in C with the
interpreter's lock was left by its callers, but never restarted.

**Cause.** Any use of the processor counted as progress. The thread that watches the event loop needs that lock.

**Fix.** The arithmetic notes each matrix or tensor that it begins (`progress.py`), and a job that uses 15 s of the processor without one is stuck, like one that
waits. The watchdog also winds a timer in C, which ends the process after three minutes, with every thread's stack in the log.

**Test.** `tests/test_threads.py`, and the case "spins" in `tests/split/test_long_steps.py`.

**Cost.** A server that is paused for over three minutes restarts when it wakes. At 1B widths and depth, the longest stretch without a note was 3.2 s at rank 256,
eight times the usual. An aggregator on which one lasts 15 s would restart again and again, so a new long loop there must note its progress.
A loop that goes on noting progress for ever is not caught, and a coordinator's threads are not watched.
