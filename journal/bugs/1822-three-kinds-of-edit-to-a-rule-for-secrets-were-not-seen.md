# 1822. Three kinds of edit to a rule for secrets were not seen

**Found by.** A model testing the fixes of bugs 1740 and 1743.

**Showed.** Held-back examples kept a secret, and went through split servers, after an edit to the `__call__` of an object in the finder's module, to a helper under a decorator that does not pass on its name, or to a compiled pattern's flags.

**Cause.** No code names `__call__`, the decorator hid the helper's name, and a pattern was known by its text alone.

**Fix.** `__call__` is always searched for, a name is also looked for in what its value closes over, and a pattern's flags are hashed.

**Left.** A helper that a decorator keeps in an object's attribute is data, as in 1433.

**Test.** `test_an_edit_is_seen_in_what_the_function_uses` and `test_a_patterns_new_flag_is_a_new_rule`.

**Cost.** An edit to any `__call__` in that module erases the held-back examples.
