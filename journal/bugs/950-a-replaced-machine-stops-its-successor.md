# 950. A replaced machine that comes back stops its sound successor

**Showed.** Machine A was repaired and given its name back, after its stand-in B had frozen. B woke, and A's servers stopped.

**Found by.** A model testing the fix of bug 704.

**Cause.** A machine kept its first term for ever. A copy of its folder had the same one.

**Fix.** A machine renews its term at each start at which others reach it by the name. At first it asked its own resolver, which caused [bug 953](953-replaced-machine-boots-again.md).

**Test.** `test_only_a_machine_that_others_reach_by_the_name_renews_its_term`.

**Cost.** See bug 953.
