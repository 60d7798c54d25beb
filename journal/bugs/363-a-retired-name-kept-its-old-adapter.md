# 363. A task that was retired into another kept its old adapter

**Showed.** After `retire bank --into sums`, `fetch --task bank` gave bank's last release for good, and `status` called it another task's.

**Cause.** The ledger did not keep `--into`.

**Fix.** It does. Examples named `bank` train in the heir, whose releases of later nights are offered under both names.

**Test.** `test_a_task_that_is_retired_into_another_gets_that_ones_later_releases_under_its_own_name`.
