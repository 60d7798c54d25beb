# 1848. Small faults on a full or damaged disk

**Found by.** A model testing the operator's commands.

| Showed | Cause | Fix |
| --- | --- | --- |
| On a full disk `export` left a cut-off adapter, which was then in its way | It did not clean up | It removes the adapter's files |
| `restore` and `revoke` ended in a traceback if `authority/` was full | A note's `OSError` was not caught | One line says what to do, and `revoke` [goes on](1840-revoke-said-done-and-was-not.md) |
| `status` said nothing of a disk that was 95% full | It looks at the quota, and only the alert at the disk | The runbook says so. `status` is unchanged, and names a disk only once it is full |
| A flipped bit in a manifest's `store` was restored, and `archive` then refused its folder | That field has no checksum | **Open.** None was tried |

A check of `store` would also need a way past it for `--give-up`, or it would cost a whole backup where it now costs an archive's folder.

**Test.** `tests/ops/operator/test_full_disk.py`. `test_a_flipped_bit_in_the_name_of_a_backups_store_is_noticed` is expected to fail.

**Cost.** None.
