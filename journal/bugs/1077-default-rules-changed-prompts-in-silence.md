# 1077. The default rules changed what answers depend on, in silence

**Found by.** A model testing the fix of bug 1130, which caused it.

**Showed.** A task that names the depot of a ZIP+4 code was learnt no better than chance, and released. Only `check` said that the codes were replaced.

**Cause.** `phone` takes any seven digits, and devices did not count what they replaced.

**Fix.** They count it, and `status` shows it. The manual names the case.

**Left.** Such a task is still not learnt until the operator takes `phone` out. Nothing in the text tells a code that may be learnt from a number that must not be.

**Test.** `test_examples_whose_secrets_are_replaced_are_counted_for_the_operator`.

**Cost.** One more count in the protocol and the ledger.
