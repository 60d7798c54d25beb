# 832. Lone texts had an exact match of 0

**Found by** a model running a pilot on real data.

**How it showed.** The verdict, `evaluate` and the report gave "exact match 0.0%" for a set with no answers.

**Cause.** 0 stood for "not measured".

**Fix.** Such a set has none, and it is left out.

**Test.** `test_a_set_of_lone_texts_has_no_exact_match`.

**Cost.** `exact_match` may be null in JSON.
