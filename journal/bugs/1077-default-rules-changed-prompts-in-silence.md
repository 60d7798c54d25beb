# 1077. The default rules changed what answers depend on, in silence

**Found by.** A model testing the fix of bug 1130, which caused it.

**Showed.** A task that names the depot of a ZIP+4 code was learnt no better than chance, and released. Only `check` said that the codes were replaced.

**Cause.** `phone` takes any seven digits, and devices did not count what they replaced.

**Fix.** They count it, and `status` shows it. The manual names the case.

**Left.** Such a task is still not learnt until the operator takes `phone` out. Nothing in the text tells a code that may be learnt from a number that must not be.

**Test.** `test_examples_whose_secrets_are_replaced_are_counted_for_the_operator`.

**Cost.** One more count in the protocol and the ledger.

**No fix.** Four ways to spare codes were weighed against the numbering plans of 245 regions in the package `phonenumberslite` 9.0.46.

| Spare | Why not |
| --- | --- |
| What is no valid number anywhere | Of 100 random codes of each length, all of 7 to 10 digits are valid somewhere, 95 of 12 digits, and 83 of 14 |
| The shape of a ZIP+4 code | Brazil's sample mobile number is 96123-4567 |
| The first few digits, on which an answer often depends | 153 of 489 sample numbers have only 7 or 8, so that gives half of them away |
| 20 digits or more, or those after a word such as "order" | None of 100 of 20 digits is valid, but two numbers with no gap are as long. "The order is under 4155550134" can be either |

So "Which depot serves 96123-4567?" with the answer "North" is the same bytes for a carrier that routes by postal code and one that routes by the caller's phone. One must be learnt, and the other must not.
Only the operator knows which. A code that the answer only copies is learnt under the rule. `test_the_default_rules_leave_a_postal_code_on_which_the_answer_depends` is expected to fail.

**Closed in 0.4.0.** The operator gives [the regions, and is asked](../numbering-plans.md) before a night that a rule may have spoilt is released. `tests/device/test_numbering_plans.py` and `test_rule_counts.py` replace the expected failures.
