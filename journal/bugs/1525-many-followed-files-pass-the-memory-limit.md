# 1525. Many followed files take a device past `--memory-mb`

**Found by.** A model testing devices.

**Showed.** With 90,000 files it peaked at 328 MB under a limit of 300. The same lines in 30 files pass.

**Cause.** A reading lists every file in memory, at about 3 KB each.

**Fix.** None was tried. The listing would have to be kept in `examples.db`, and each file's reader made as it is needed. The inbox deletes its files, and has no such cost.

**Test.** `test_listing_a_followed_folder_takes_memory_that_does_not_grow_with_its_files` is expected to fail.

**Cost.** None.
