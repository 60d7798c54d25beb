# 385. A bad sector, a stray file or a moment without file handles was misread among the blobs

**Showed.** In a folder, one blob that gave `EIO` made every read of it wait for ever, so servers never fell back to a sound snapshot. A `README` among the blobs crashed each sweep. With three copies, a second of `EMFILE` made a sound blob missing until the next scrub.

**Found by.** A tester.

**Mended.** A bad sector reads as zeros, so the hash shows it like any damage. Only a file that is gone is missing, and any other error fails the call. A listing leaves out what is no key.

**Tests.** `test_a_bad_sector_is_damage_and_a_lack_of_file_handles_is_not`, `test_a_stray_file_among_the_blobs_is_left_alone`.
