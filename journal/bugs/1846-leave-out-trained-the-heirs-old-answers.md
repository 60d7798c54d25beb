# 1846. `leave-out` trained the old answers of a twin into which the changed task was retired

**Found by.** A model testing the operator's commands.

**Showed.** The answers of `damage` changed, and it was retired `--into` its twin. After the rebase the twin's old answers were trained beside the new, and 3 of 20 answers were old ones.

**Cause.** A change passed from an heir to the clusters that were retired into it, and not the other way.

**Fix.** All clusters that the operator calls [the same task](1781-leave-out-parks-a-task-that-was-joined-later.md) share their latest change, and `leave-out` asks about each retirement among them.

That alone left the real case as it was. The old answers ended with a version of the changed cluster, and the twin's legs of the same night came after it. So a review now notes when its round opened, and a twin's old answers end there.

**Test.** `test_a_rebase_also_asks_about_a_changed_cluster_that_was_retired_into_an_unchanged_one`, and the one after it.

**Cost.** A twin that had the new answers before that night has those parked too.
