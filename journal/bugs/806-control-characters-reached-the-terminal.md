# 806. Control characters in users' text reached the terminal

**Found by** a model testing under stress.

**How it showed.** An example or a file's name could retitle or clear the terminal of whoever ran `check` or `queue`.

**Cause.** Such text was printed as it was.

**Fix.** `check`, `add`, `queue`, `ask`, tables of labels, errors and the device's log show control characters as escapes.

**Test.** `test_control_characters_in_examples_names_and_labels_are_shown_as_escapes`.

**Cost.** None.
