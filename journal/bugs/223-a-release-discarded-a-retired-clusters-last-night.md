# 223. A release by hand discarded the night in which its cluster was retired

**Showed.** A version waited for the operator. The next night trained, and its cluster was retired before the close. `fleettune release`, with or without `--with-tail`, then went back to the waiting version
and set that night's examples aside, although it is to be refused once a later night has trained.

**Found by.** A tester of the operator's commands, by reading.

**Cause.** The rule knew a later night only while its round was open or it was being measured. A retired cluster's is never measured.

**Fix.** It is also refused if a round after the latest verdict's has acknowledged examples.

**Test.** `test_a_release_by_hand_does_not_discard_the_night_in_which_its_cluster_was_retired`.

**Cost.** Such a cluster's waiting version can no longer be released. It can still be exported.
