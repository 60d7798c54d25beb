# 404. A twin closes the round on the other

**Showed.** Of two clones, the one with nothing new said that it was done, and the round closed 12 s after it opened. The other had 974 examples. `status` said that every device was done and none was left (seed 616, row D2). They wait for a later round.

**Found by.** [The promise check](../promise-check.md#the-rows-that-had-no-night).

**Cause.** The ledger kept one backlog for each name, and took the latest word for it.

**Fix.** A state folder draws a random nonce for each round, and the ledger keeps what each nonce has left (`ledger/twins.py`). The round waits for a twin that is present,
and at its start for as many as called in the last round. One that first calls after the close says so. `status` counts a present twin's examples, and names any device with an unfinished one.

**Not chosen.** A nonce for each process would make every restart a twin. A lasting nonce would be cloned with the disk. To wait for a silent twin as for a silent device would hold
the round for its whole window after an old disk is put back, since the ledger sees the same calls in both cases.

**Then: clones made in mid-round** had their original's nonce (seed 812). A folder now notes its inode and the machine's identity with the nonce, and draws another if either has changed.
One that is moved to another disk in mid-round, or whose file system renumbers it, counts as an old disk does.

**Then: a round closed while a paused clone had 40 examples.** A replaced disk never calls again. So once a folder calls after a newer one has, both are known to be clones, and the round waits for each until it is done or refused.
`test_a_round_waits_in_silence_only_for_a_folder_that_ran_beside_another`. Such a clone that is then wiped or switched off holds the round for its window, as a silent device does.

**No fix is possible for the rest.** A clone that fell silent before its twin's first call makes the very calls of a disk that was replaced, so it holds the round for 30 s, and `status` still names it.
A disk image that is taken in mid-round and keeps its `/etc/machine-id` makes those of its original after a restart.

**Test.** `tests/device/test_clones.py`, and `tests/coordinator/test_closing.py`, where `test_a_round_does_not_close_on_a_clone_that_fell_silent_before_its_twin_first_called` is expected to fail. It has the very records of the test of a replaced disk, which must close.

**Cost.** An old disk can keep its round open for 30 s more, or 90 s if its leg was under way, and the next round lasts at least as long as devices take to call, plus 30 s.

**Closed in 0.4.0.** Clones no longer share a name, so no round has to guess: [the earlier start is fenced](../one-name-one-folder.md), keeps its examples, and is named by `status`. `test_of_clones_that_never_run_at_once_one_is_refused_at_its_second_start`. The script of 816 now gives each fenced clone a name, and still requires all examples to be saved.
