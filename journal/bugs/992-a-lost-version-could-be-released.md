# 992. `release` and `rollback` took a version that could not be read

**Found by** a model following a lead from the operator's tools.

**How it showed.** With blobs in a folder, a version's file was damaged. `release` made it the release, and ended with 0.

**Cause.** Both took the ledger's list of kept versions for the fact that the store has them.

**Fix.** Each reads the weights first, and refuses as `export` does.

**Test.** `test_a_damaged_version_is_neither_released_nor_rolled_back_to`.

**Cost.** One more download of a version for each command.
