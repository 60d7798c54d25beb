# 1527. The inbox deleted a file whose content was new, as a repeat

**Found by.** A model testing devices.

**Showed.** A second `notes.jsonl`, with other parcels and times but the same texts and labels, added nothing and was deleted.

**Cause.** A batch's content is the hash of its trained fields and ids.

**Fix.** A batch also has a hash of its file's bytes (bug 1724). A file that differs only in that goes to `rejected/`, with the reason. It is not added, since a retry that stamps its lines anew looks the same.

A batch of an earlier release, or one of which a full queue keeps only hashes, has no such hash. Its namesake gives back any erased text, as before, and then goes to `rejected/` too.
A lost state folder's batch was proved by a chain that began from its name and content. An inbox file's now begins from its bytes as well, so another file matches only the span's name, and is parked.
A device that was killed as it began such a file took it for the earlier one, grown by nothing. Its bytes are now compared there too.

**Test.** `test_a_file_that_differs_from_an_earlier_namesake_only_in_untrained_fields_is_kept`, and the four after it.

**Cost.** Each file is read once more. A true repeat of a batch whose bytes are not known is kept or parked, where it was deleted or called saved. So is an inbox file that is given to `add` after a lost disk.
