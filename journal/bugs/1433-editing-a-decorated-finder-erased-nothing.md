# 1433. Editing a decorated finder erased nothing

**Found by.** A model testing the fix of bug 1289.

**Showed.** After a function under `functools.lru_cache` was edited to find more, the held-back examples kept those secrets, and went through split servers.

**Cause.** Only the outermost callable's code was hashed.

**Fix.** The hashes follow `__wrapped__`, a `partial`'s function and arguments, the callables in a closure or among its defaults, and the functions and methods of its own module that its code names. A first version crashed on a proxy that answers to any name.

**Left.** Data is not hashed, nor code in another module, or that only a variable or an attribute holds. Run `forget` after changing one. The manual's own example has a list of today's customers, and an edited list looks just like the next day's. To hash it would erase the held-back examples daily, and read them again under a list that lacks their own customers.

**Test.** `test_an_edit_is_seen_through_whatever_wraps_the_function`, and `test_an_edit_is_seen_in_what_the_function_uses`, whose list is an expected failure.

**Cost.** A change to a decorator's own code erases the held-back examples too.

**Closed in 0.4.0.** The present rules [run over the kept text](../held-back-text.md) at each use, and no code is hashed. `test_a_name_that_the_functions_list_gains_is_replaced_and_one_that_it_loses_stays_so`.
