# 67. Earlier calls to tools were not scored

**Showed.** Under Mistral's templates, which move the list of tools to the last question, an earlier call had an empty
span.

**Found by.** The review of `850ef65`.

**Cause.** A turn that is written otherwise when it is not the last was found by its content, and a call has none.

**Fix.** A call is found by its tool's name. A turn that cannot be found makes the example skipped.

**Test.** `tests/model/test_marks.py`, `test_an_earlier_call_is_scored_...`. The spans under TRL's 220 templates were
also compared before and after.

**Cost.** None.
