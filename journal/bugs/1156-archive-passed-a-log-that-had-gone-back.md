# 1156. `archive` and `audit` ended well on a log that had gone back

**Found by** a model testing the store.

**How it showed.** The archive was called up to date, though a snapshot showed that later records were lost.

**Cause.** Only the snapshot from which a reader starts was compared with the log's end, and these start from an old one.

**Fix.** They copy what the log has, compare its end with the newest snapshot, and end with the cure.

**Test.** `test_an_archive_of_a_log_that_has_gone_back_is_not_called_up_to_date`.

**Cost.** One more listing.
