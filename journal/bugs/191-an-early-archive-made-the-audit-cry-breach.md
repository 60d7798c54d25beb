# 191. An archive that ended before a verdict made the audit cry breach

**Showed.** If the archive ended, or had a gap, between a night's last version and its verdict, `audit` said that devices had fetched a version "which was not released", and exited with 1.

**Found by.** A tester of the operator's tools.

**Cause.** It asked whether the version was made in a gap, and not whether its release may be in one.

**Fix.** Such a fetch is not checked, if a gap comes before the cluster's next verdict.

**Test.** `tests/lab/audit/test_deployments.py::test_a_fetch_is_no_breach_if_the_archive_ends_before_its_verdict_and_is_one_if_that_held_it`.

**Cost.** None.
