# 1560. `--descendants withdraw` wiped a kept task that the question did not name

**Showed.** `returns` began from a night that was rolled back with `keep`. A rollback of a later night asked about `spills` alone, and with the option `returns` went back to the base model too.

**Found by.** A model testing the fix of 1400.

**Cause.** The question looked at what the command would withdraw, and the deed at all that was ever withdrawn.

**Fix.** Both use one list. What was withdrawn before is on it only if its number is above the one that the operator gave. The command names any other kept descendant as unchanged.

**Test.** `test_a_kept_descendant_goes_only_if_it_is_later_than_the_target_and_the_question_names_it`.

**Cost.** To withdraw what was kept, give the same version as then, and not the number that it got. Or roll the descendant back to 0.
