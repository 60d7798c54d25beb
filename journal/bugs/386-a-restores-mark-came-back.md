# 386. A restore's mark came back, and stopped the store for good

**Showed.** A bucket lands the put of the mark 75 s late, after the restore has ended. Every command then says to run the restore again, which refuses.

**Found by.** A tester.

**Mended.** The mark names the restore's last entry, and is void once the log has passed it. Until then the restore can be run again. The sweep then removes it.

**Test.** `test_a_restore_that_is_killed_while_it_checks_the_backup_is_not_served`.
