# 266. A damaged adapter was called the release

**Showed.** With its weights deleted, `fleettune fetch` said that the version was in its folder. A rollback put a kept copy in use although 4 KB of it had been overwritten.

**Found by.** A tester of devices.

**Cause.** Only `release.json` said whether an adapter was whole.

**Fix.** It now also has the hash of the weights' file. Each fetch, and a running device once a round, deletes the adapters that no longer match or whose settings do not parse. The release is then fetched as usual.

A tester of this fix found that a named task which the device only followed was then never fetched again, so a mark now stays in its place. Another found that a download which the cap refused removed the mark, which now stays until the adapter is in use.

**Test.** `test_so_is_a_named_tasks_that_the_device_only_follows`, `test_a_damaged_adapter_is_fetched_again` and `test_a_rollback_does_not_put_a_damaged_copy_in_use`.

**Cost.** One more field in `release.json`, which earlier code cannot read, so an application's `fetch` must be of the same release as its device; and a reading of the device's adapters at each of those times. A device whose adapter is damaged has none until it can be given a release. Weights that were fetched before this change have no hash, so only their absence is noticed.
