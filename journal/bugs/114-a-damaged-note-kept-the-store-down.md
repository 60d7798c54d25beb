# 114. One damaged note kept the store down

**Showed.** After a power cut, one node's `place` file was empty or garbled. That node ended, with a traceback or with advice to reorder the machines, and so neither peer started.
The same damage to nine kinds of NATS's own files did no harm.

**Found by.** A developer at work on the store.

**Cause.** Any text but the expected one was taken for another place.

**Fix.** Only a note that names a place is believed. The node writes it anew.

**Test.** `tests/store/test_damage.py`.

**Cost.** None.
