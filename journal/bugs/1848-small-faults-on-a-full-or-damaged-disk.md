# 1848. Small faults on a full or damaged disk

**Found by.** A model testing the operator's commands.

| Showed | Cause | Fix |
| --- | --- | --- |
| On a full disk `export` left a cut-off adapter, which was then in its way | It did not clean up | It removes the adapter's files |
| `restore` and `revoke` ended in a traceback if `authority/` was full | A note's `OSError` was not caught | One line says what to do, and `revoke` [goes on](1840-revoke-said-done-and-was-not.md) |
| `status` said nothing of a disk that was 95% full | It looks at the quota, and only the alert at the disk | The runbook says so. `status` is unchanged, and names a disk only once it is full |
| A flipped bit in a manifest's `store` was restored, and `archive` then refused its folder | That field had no checksum | The manifest has a SHA-256 of all its fields |

A check with no way past it would cost a whole backup where the damage costs an archive's folder, so `--give-up` passes it. A misspelt blob's name and the log's span are first mended from the files, and if the checksum then matches, no flag is needed.
A manifest without a checksum is an older one, and opens. That alone would let one flipped bit in the word `checksum` turn the check off, so an unknown field counts as damage.

**Test.** `tests/ops/operator/test_full_disk.py`. `test_no_flipped_bit_in_a_manifest_goes_unnoticed` flips each bit in turn.

**Cost.** None.
