# 769. The export lacked an added chat template, and `ask` left `tools` undefined

**Found by** a model running a pilot, and another reading the software that the project builds on.

**How it showed.** The card's code failed for a base model that had been given a template. With a template that tests `tools is not none`, `ask` had a prompt that was never trained.

**Cause.** The template was taken to be the base model's own. Each caller had to pass `tools`, and two did not.

**Fix.** An export has the templates, and its card's code reads them. `tools` is none unless it is given.

**Test.** `test_the_cards_code_asks_and_stops_as_ask_does`, and `test_a_question_has_no_tools_as_in_transformers`.

**Cost.** One or two more files in an export.
