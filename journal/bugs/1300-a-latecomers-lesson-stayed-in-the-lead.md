# 1300. A latecomer's lesson stayed in the lead

**Found by.** CI, once: a late device's night had an accuracy of 0.656, with all its examples saved. That run left no record of its steps, so its cause is inferred. It may also have been [bug 1301](1301-the-last-merge-spoilt-a-version.md).

**Showed.** With a roll call before most of the fleet had called, and a latecomer of 96 examples, 0.2.0 got 18, 24 and 32 of its 32 labels right.

**Cause.** Such a roll call gives the least allowance, so the fleet rehearses at a weight of 0.13, and the late steps are short. The mean follows short steps by the square of their size. In simulation the weights had the lesson, and the version did not.

**Fix.** The mean takes in as much of such a step as if its rehearsers had their whole weight, and at most all of it. The weights move as before, so no device passes its allowance. [The figures](../a-nights-last-steps.md).

**Test.** `test_a_latecomers_lesson_enters_the_version_though_its_rehearsers_have_little_weight`.

**Cost.** More of a late thief's steps enter the version in such a night too.
