# 26. Long answers hid a wrecked adapter

**Showed.** With answers in JSON, a shuffled night took 100% to between 13 and 32%, and was released.

**Found by.** The review of `850ef65`.

**Cause.** The gate compared the mean loss for a token, with a tolerance of 0.05. One token in forty decided the answer.

**Fix.** Devices and the evaluation set report the loss of each whole answer. Versions are compared on log(1 + loss) with a
tolerance of 0.03, which is 3% of a label's probability, or of the loss on prose.

**Test.** `tests/device/test_measuring.py`, `test_a_long_answer_reports_its_whole_loss`.

**Cost.** The losses in reviews, `status` and the metrics are of whole answers, so they are larger than those of `fleettune
evaluate`. A label inside prose whose own loss is over about 45 is still within the tolerance.
