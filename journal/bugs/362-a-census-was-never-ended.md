# 362. Strays waited all night for a census that nobody ended

**Showed.** A simulated night of 40 devices that called in waves never finished.

**Cause.** The stray that had asked for a census found a cluster before it began. The leader saw nobody waiting and wrote no record, so other strays still took a census to be due.

**Fix.** Both ask the same question of the ledger, `is_census_due`.

**Test.** `test_a_census_is_ended_though_the_stray_that_asked_for_it_has_found_a_cluster_meanwhile`.
