# 766. The base model was counted right though it wrote on

**Found by** a model running a pilot on real data.

**How it showed.** It wrote the right answer, a new line and more. `evaluate` had it right on 20 of 20, and warned that a label had collapsed since.

**Cause.** To save time, its answer stopped at the first wrong token. If that was white space, the rest matched.

**Fix.** Its answers are written out, as every version's are.

**Test.** `test_the_base_model_is_not_right_where_it_writes_on_after_the_answer`.

**Cost.** `evaluate` writes one more version's answers, and so does a coordinator, once for each set after it starts. Not timed.
