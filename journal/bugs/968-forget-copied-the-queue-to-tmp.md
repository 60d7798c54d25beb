# 968. `forget` copied the waiting text to the temporary folder

**Found by.** A model testing the fixes to devices' examples.

**Showed.** All 100,000 waiting examples were in an unlinked file in `$TMPDIR`. If that was small, `forget` failed and blamed the state folder.

**Cause.** 802's `VACUUM` builds its copy there.

**Fix.** `VACUUM INTO` a draft in the state folder, which is copied back under the same exclusive lock. `temp_store_directory` would change the application's other connections, and a copy in memory may take a gigabyte.

**Test.** `test_forgetting_makes_no_file_outside_the_state_folder`.

**Cost.** The copy's room is now the state folder's. A `forget` that is killed leaves `examples.db.draft`, with the text that waited, until the next one.
