# 1740. An edit to a method that the finder calls was not seen

**Found by.** A model testing the fixes of bugs 1433 and 1562.

**Showed.** After `Detector.find` was edited to find a secret, held-back examples kept it, and went through a split server. The finder called it on a global.

**Cause.** Only the classes of callables that had been reached were searched for methods.

**Fix.** Every class that the finder's module defines is searched for the names in its code.

**Test.** `test_an_edit_is_seen_in_what_the_function_uses[a global's method]`.

**Cost.** An edit to a method of the same name in another class of that module erases the held-back examples too.
