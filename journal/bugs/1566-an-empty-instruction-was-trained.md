# 1566. A template of empty fields was trained if it was the `instruction`

**Found by.** A model testing the fix of bug 1230.

**Showed.** `instruction=Classify: {note}` with an empty note was trained as "Classify: ".

**Cause.** The rule knew only `prompt`, `text` and the answers.

**Fix.** `instruction` and `input` make one prompt, which is empty if all the fields of both are.

**Test.** `test_a_template_makes_no_instruction_of_empty_fields`.

**Cost.** None.
