# 760. Under ε, a night was released that nothing had measured

**Found by** a model reviewing the known limits (K26).

**How it showed.** With `privacy.epsilon` and no evaluation set, a night of nonsense answers was released.

**Cause.** ε turns votes off, and that was read as the operator's wish to measure nothing.

**Fix.** Such a night is `unmeasured`, and waits for `fleettune release`.

**Test.** `test_under_epsilon_only_an_evaluation_set_or_the_operator_releases_a_night`.

**Cost.** A private task with no evaluation set needs a release by hand each morning. The changelog has the step.
