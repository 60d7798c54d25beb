# 175. A turn with `"tool_calls": null` was skipped under Llama 3.1's template

**Showed.** Every such conversation was skipped, as refused by the template. transformers renders them.

**Found by.** A tester of the clients.

**Cause.** transformers leaves a turn's null fields out, and the template asks only whether the field is there.

**Fix.** They are left out here too.

**Test.** `test_a_turn_s_null_fields_are_not_shown_to_the_template`.

**Cost.** None.
