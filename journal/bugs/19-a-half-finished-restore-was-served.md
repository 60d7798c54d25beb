# 19. A half-finished restore was served

**Showed.** `restore` was killed before its last write. The servers started on the old log, and a revoked device trained.

**Found by.** The review of `850ef65`.

**Cause.** Nothing told a half-restored store from a whole one.

**Fix.** A restore first writes a mark that names its backup, and removes it last. Every reader of the ledger stops at the mark and says how to finish. A restore goes on only in a store that has its own mark, or no entry and no blob in any group.

At first the mark alone let it go on. A server that had started just before the mark could put its own record in the place of one of the backup's, and the second try skipped that one without a word. Now the entries are compared at every try.

The mark also came only after the backup's hashes were checked, which can take minutes. After a kill in that time, `up` began an empty deployment. Now an empty store is marked as soon as it is reached.

**Test.** `tests/ops/operator/test_backups.py` kills it after each write; `test_restoring.py` and `test_interruptions.py`.

**Cost.** One more request as a reader starts. An empty store in which a restore has failed, even for a mistyped folder, takes only a restore until its folders are emptied again.
