# 1527. The inbox deleted a file whose content was new, as a repeat

**Found by.** A model testing devices.

**Showed.** A second `notes.jsonl`, with other parcels and times but the same texts and labels, added nothing and was deleted.

**Cause.** A batch's content is the hash of its trained fields and ids.

**Fix.** A batch also has a hash of its file's bytes (bug 1724). A file that differs only in that goes to `rejected/`, with the reason. It is not added, since a retry that stamps its lines anew looks the same.

**Left.** A batch of an earlier release or of a lost state folder, or one of which a full queue keeps only hashes, has no such hash, so its new namesake is still deleted untrained. No fix was tried for that.

**Test.** `test_a_file_that_differs_from_an_earlier_namesake_only_in_untrained_fields_is_kept`. `test_a_new_file_is_trained_or_kept_though_its_namesakes_bytes_are_not_known` is expected to fail.

**Cost.** Each file is read once more.
