# 1642. A worker that died as it was dialled could end its split server

**Showed.** Only in a test: `AttributeError` in `WorkerLink.keep_up`.

**Found by.** A model reading for the mistake of [1501](1501-a-servers-start-crashed-others.md).

**Cause.** The server asked the stream for its socket, to learn the worker's process. After a reset uvloop has none.

**Fix.** It asks the socket that it dialled with.

**Test.** `tests/split/test_worker_link.py`.

**Cost.** None.
