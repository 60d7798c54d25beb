# NN. Among hundreds of old files, new ones are unsure after a lost disk

**Open.** It loses nothing: unsure examples are kept and counted, and their device is named.

**Showed.** With 365 files, of which one was deleted after the last update, about a third of the new files were unsure after a
loss.

**Cause.** The older files' sum no longer holds, which leaves only their Bloom filter of 96 bytes.

**No fix.** Not within a bookmark of fixed size. To know each of n files, and take a new one for them with a chance of p, needs n
log2(1/p) bits. All 256 bytes would leave 2% at 365 files, and 14% at two years'. A bookmark that grew with the files would be in
every update and, for every device, in every snapshot of the ledger. That was not tried.

**Test.** `tests/device/test_bookmark.py::test_no_new_file_is_unsure_after_a_loss_however_many_old_ones_there_are`, which is
expected to fail.

**Cost.** None.
