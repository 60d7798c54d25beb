# 1521. A rule that was added and taken out again erased the held-back examples for good

**Found by.** A model testing devices.

**Showed.** An operator tried a rule between rounds. Every device went from 8 held-back examples to none, and the next nights were not released.

**Cause.** They are erased as the rule is heard, but were made again only if it was still new at the next round.

**Fix.** The empty file that withdraws them stays until that round, which notes that they are due before it removes the file.

**Test.** `test_a_rule_that_is_taken_out_before_the_next_round_costs_no_held_back_examples`.

**Cost.** None.
