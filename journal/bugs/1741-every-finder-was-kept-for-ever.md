# 1741. Every finder was kept for ever

**Found by.** A model testing the fixes of bugs 1433 and 1562.

**Showed.** An application made a `Trainer` each night, with a finder that held 90 MB. Its fourth night was refused as `too_small`.

**Cause.** The first fix of 1562 kept each rule in a table, so that no other would get its id.

**Fix.** The table is weak, and holds only the numbers of a closure's cells.

**Test.** `test_a_finder_that_the_application_has_dropped_is_freed`.

**Cost.** None.
