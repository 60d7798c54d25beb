# 2120. An undeclared labelling task passes for a declared one

**Found by.** A model measuring declared tasks on public text.

**Showed.** With six of seven public tasks declared, 57% of the seventh's examples passed for one of them, and did not wait. Release 0.3.0 has the same odds.

**Cause.** A device's odds allow for a depot with labels of its own, so other labels of the same length are no clear sign of another task. Only a first census tests for answers in common.

**Fix.** Labelling work needs [answers that its cluster is known to have](../declared-answers.md), from the operator's file or from the device's own record. Otherwise it waits, and `status` asks.
A first fix had only the file, and estimated how complete it was.

**Test.** `tests/device/test_answer_sets.py` and `test_answer_record.py`, and `benchmarks.clusters.declared` on real text.

**Limit.** A short run whose labels hardly repeat passes for free text. [The journal](../declared-answers.md#the-design-that-ships) has the figures.
