# 1847. The runbook's cure for a full disk freed too little

**Found by.** A model testing the operator's commands.

**Showed.** The runbook asked for 128 MB more than a version, which took 2 MB. With 131 or 135 MB free the night stopped again, in two runs of three. With 200 MB it finished. Nothing was lost.

**Cause.** Three nodes share the disk by default, and each keeps several versions at once.

**Fix.** The runbook counts every node, and all the versions that a cluster keeps.

**Test.** None, since only the page changed.
