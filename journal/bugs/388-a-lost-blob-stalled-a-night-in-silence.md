# 388. A lost blob stalled a night in silence, and only a restore got past it

**Showed.** One machine keeps one copy of each blob. With a head damaged, its owner began again twenty times a second, each time with a record, and `status` gave no reason.

**Mended.** `status` names the blob. `scrub --from BACKUP` puts it back while the servers run, and loses nothing. `scrub --give-up` goes on without it, by the record that follows a restore. Nothing is given up unasked, since a file may only have been mislaid.

**Test.** `test_a_damaged_version_is_named_and_comes_back_from_a_backup_or_is_given_up`.
