# 1400. `--descendants withdraw` did nothing after a rollback with `keep`

**Showed.** It ended with code 0, and the descendant's devices still gave the secret.

**Found by.** A model testing the fix of 1350.

**Cause.** It looked only at what that very command withdrew.

**Fix.** With the option, it looks at all that is withdrawn. Without it, it still asks only once.

**Test.** `test_a_rollback_asks_about_a_cluster_that_began_from_what_it_withdraws_and_only_once`.

**Cost.** None.
