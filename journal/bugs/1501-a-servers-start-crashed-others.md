# 1501. A server's start could crash servers on other machines

**Showed.** At the fourth `restart` of one machine, a coordinator on another ended with code 70, against promise F11.

**Found by.** A model testing the core.

**Cause.** A starting server asks others to greet its port, and closes it at the first greeting, which resets the rest. uvloop raises `RuntimeError` for a write after a reset, and the greeter expected only `OSError`.

**Fix.** It expects both. [1642](1642-a-worker-that-died-as-it-was-dialled-ended-its-split-server.md) is a like mistake.

**Test.** `test_a_greeting_whose_connection_is_reset_before_it_is_written_ends_no_server`.

**Cost.** None.
