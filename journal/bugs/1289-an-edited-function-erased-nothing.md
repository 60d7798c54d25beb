# 1289. Examples that were held back under a function's old code went on measuring

**Found by.** It was the cost of bug 248.

**Showed.** After a function was edited to find more, the held-back examples kept those secrets, and went through split servers.

**Cause.** A function was known by its name.

**Fix.** The device also notes a hash of its code.

**Cost.** Another minor version of Python changes the hash too, and so erases them once.

**Left.** A list or a pattern outside the function is not in that hash, so run `forget` after changing one. Searching the held-back text again cannot tell a secret from its made-up replacement.

**Test.** `test_held_back_examples_are_erased_once_a_functions_code_changes_under_the_same_name`.
