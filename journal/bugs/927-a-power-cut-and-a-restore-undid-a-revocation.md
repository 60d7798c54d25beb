# 927. A power cut and a restore undid a revocation

**Found by** a model testing the operator's tools.

**How it showed.** After a cut, `authority/revoked.txt` was gone. An earlier backup then let the device save 95 examples.

**Cause.** The file was never synced, and nor was the folder of any of the operator's notes.

**Fix.** One function appends to all of them, and syncs the file and its folder.

**Test.** `test_a_revocation_is_synced_with_its_folder_before_the_ledger_hears_of_it`.

**Cost.** Two syncs for each note.
