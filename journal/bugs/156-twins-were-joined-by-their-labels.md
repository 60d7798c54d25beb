# 156. Twins were joined by the labels that they share

**Showed.** Sixty simulated devices of `damage` and its twin ended in one cluster in one fleet of sixteen, and in three once favourites were found more readily.

**Found by.** A developer at work on placement.

**Cause.** A proposed twin was never joined to its sibling for being near, but it was for overlapping, and twins have the same labels.

**Fix.** A proposed twin overlaps nothing. All sixteen get two clusters.

**Test.** `test_twins_are_not_joined_by_the_labels_that_they_share`.

**Cost.** None.
