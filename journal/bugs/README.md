# Bugs

One file for each: how it showed, its cause, the fix, the test, and what the fix cost.
