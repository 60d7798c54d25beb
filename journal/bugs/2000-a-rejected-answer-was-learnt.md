# 2000. An answer that its line rejected or corrected was learnt

**Found by** a model running a pilot on SmolLM2.

**How it showed.** 48 lines of 888 with a thumbs-down took one label's recall from 82.5% to 0. `check` ended with 0, and the version was released.

**Cause.** An untrained field was passed over if its value was a number or one word.

**Fix.** [Every field is accounted for](../accounting-for-fields.md), or its line waits. A verdict and a correction are [fields of the format](../learning-from-feedback.md).

**Tests.** `tests/model/test_unknown_fields.py`, `tests/model/test_feedback.py` and `tests/ops/operator/test_learning_from_feedback.py`.

**Cost.** Lines with a harmless field wait until it is in `ignore_fields`, which is a step in the changelog.
