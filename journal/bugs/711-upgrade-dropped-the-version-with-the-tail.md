# 711. `upgrade` dropped the version with a latecomer's work

**Found by** a model testing the operator's tools.

**How it showed.** Release 0.1.0 cut a latecomer's work off a night, and kept the version that had it. That was the only one with 792 acknowledged examples. After `upgrade` it was "not kept".

**Cause.** The converter listed the field `spare` among those that nothing needs, so the sweep deleted its blob.

**Fix.** A cluster has `spares`, which are kept for as many rounds as other last versions. They are listed and exported, and `rollback` releases one.
No other field that the converter leaves out is among 0.1.0's `Cluster.versions`. For a deployment that 0.2.0 has upgraded, the version is only in the backup under `servers/before-upgrade/`.

**Test.** `test_the_version_with_a_tail_that_was_cut_off_is_kept_and_can_be_exported_and_released`.

**Cost.** One field of the state.
