# 1525. Many followed files take a device past `--memory-mb`

**Found by.** A model testing devices.

**Showed.** With 90,000 files it peaked at 328 MB under a limit of 300. The same lines in 30 files pass.

**Cause.** A reading lists every file in memory, at about 3 KB each.

**Fix.** A listed file is two small records, where it was four closures and a path. Listing peaks at 489 bytes a file, against 2,922. With its counts and its progress a file takes about 1 KB, against 2.7, by `tracemalloc` on 1,000 and 3,000 files.

**Left.** It still grows with the files, since the application is told of each one's progress. The 90,000 files were not run again.

**Test.** `test_listing_two_thousand_followed_files_takes_under_a_megabyte`, which has the former expected failure's bound.

**Cost.** None.
