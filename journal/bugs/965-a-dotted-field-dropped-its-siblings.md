# 965. A dotted `--field` dropped its siblings, and templates stored junk

**Found by** a model testing the fixes for examples.

**How it showed.** `--field prompt=question.stem` trained ARC's questions without their choices. A template spelt out NaN and bytes, and a named tuple `(label, text)` was stored the wrong way round.

**Cause.** The whole outer field was dropped before it was judged. Any value filled a template, and any tuple was a pair.

**Fix.** What lies beside a part of the prompt is judged as any untrained field is. What lies beside an answer, such as SQuAD's `answer_start`, is still passed over. The other three are refused.

**Test.** `test_reaching_inside_a_field_drops_none_beside_it_unasked`, and the two after it.

**Cost.** None.
