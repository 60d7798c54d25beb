# 2001. An answer was trained after a prompt that is never served

**Found by.** A model trying other projects' public bug reports.

**Showed.** Under a template whose prompt ends in `<think>`, a release had 100% in `evaluate` and 0 of 4 in `ask`.

**Cause.** Answers were looked for in the whole conversation's text, and the search went on when that did not begin with the prompt.

**Fix.** Each turn is trained and measured after the ids of its own served prompt, or its line is skipped ([the design](../served-tokens.md)).

**Test.** `test_each_scored_turn_follows_its_served_prompt_or_its_line_is_skipped`, and `test_the_answer_that_is_measured_is_the_one_that_ask_gives`.

**Cost.** Two renderings for each scored turn. Answers without reasoning are skipped under such a template.
