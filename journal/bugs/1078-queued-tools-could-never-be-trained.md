# 1078. Queued conversations with `tools` were skipped for good

**Found by** a model testing the fix of 787.

**How it showed.** The inbox took 100, and deleted their file. They were skipped with the advice `--field tools=`, which did nothing.

**Cause.** The template is known only as an example is encoded, and `--field` reached a line only as it was added.

**Fix.** A device's `--field` passes over tools and reasoning as it encodes, too.

**Test.** `tests/ops/operator/test_passing_over.py`.

**Cost.** None.
