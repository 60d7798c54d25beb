# 1091. `rollback` took a version whose lead was damaged

**Found by** a model testing the fix of 992.

**How it showed.** The next round saved none of 426 examples.

**Cause.** That fix read only the weights, and training needs the lead too.

**Fix.** It reads all of the version's blobs.

**Test.** `test_a_version_whose_lead_is_lost_does_not_count_as_stored`.

**Cost.** One more download.
