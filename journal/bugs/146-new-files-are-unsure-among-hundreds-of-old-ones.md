# 146. Among hundreds of old files, new ones were unsure after a lost disk

**Showed.** With 365 files, of which one was deleted after the last update, about a third of the new files were unsure after a
loss.

**Found by.** A search of the device and the model's readers.

**Cause.** The older files' sum no longer holds, which leaves only their Bloom filter, and that had 96 bytes. To know each of n files, and take
a new one for them with a chance of p, needs n log2(1/p) bits, so no fixed size of a few hundred bytes would do.

**Fix.** The filter grows by 32 bytes for each 12 files, up to 1,024, and sets eight bits for a file. By the formula it takes 1 new file in 10,000 for
an old one at 365 files, 1 in 200 at 730, and 1 in 40 at 1,000. It stops growing since any device, a stolen one too, has its bookmark in every snapshot.
It knew a file by its first line, so a new file that began with an old one's first line was still unsure if the older files' sum did not hold.

**Test.** `tests/device/test_bookmark.py::test_no_new_file_is_unsure_after_a_loss_however_many_old_ones_there_are`.

**Cost.** A bookmark may have 1,536 bytes, and not 256. With the samples it has about 450 on a device that deletes its saved files, and 1,440 on one that
keeps 400. At 40,000 devices that adds 10 to 50 MB to a snapshot of 26, and as much to a night's log for each update of a device. Its length tells a server
the number of files to within 12.
