# 1063. A few wrong labels in an evaluation set held sound nights

**Showed.** With 6 of 200 labels wrong, two of four sound nights were held and one was unmeasured.

**Found by.** A model testing the fix of bug 764, which made it.

**Cause.** That fix let the plain mean loss decide. A model that grows surer of the right answers has an ever larger loss on wrong labels.

**Fix.** A rise counts only as far as both the mean loss and the mean `badness` show it. Whenever the mean has risen, the verdict gives both.

**Test.** `test_a_few_wrong_labels_in_the_set_do_not_stop_a_version_that_grows_surer_of_the_right_ones`.

**Cost.** As in 0.2.0, a night can be released with a higher mean loss, if a few examples account for that and no other figure has fallen.
