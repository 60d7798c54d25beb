# 1433. Editing a decorated finder erased nothing

**Found by.** A model testing the fix of bug 1289.

**Showed.** After a function under `functools.lru_cache` was edited to find more, the held-back examples kept those secrets, and went through split servers.

**Cause.** Only the outermost callable's code was hashed.

**Fix.** The hashes follow `__wrapped__`, a `partial`'s function, and the callables in a closure.

**Left.** A function that is reached only through a global name or an object's attribute is not hashed, nor are a `partial`'s arguments. Run `forget` after changing one.

**Test.** `test_an_edit_is_seen_through_whatever_wraps_the_function`.

**Cost.** A change to a decorator's own code erases the held-back examples too.
