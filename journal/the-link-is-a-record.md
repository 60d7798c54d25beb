# The link is a record

**The problem.** A device's `adapter` could be *lent* to a cluster that nobody had confirmed, if its release also did the device's former task. Every later release was then measured at that task too, and the link went back at the first that had unlearnt it.
Only the disk knew of the loan. So a wiped device stayed on weights that had unlearnt its work (1434). The ledger had only the device's last report, and a disk worked out whether to believe it from a count of moves and a hash of its path, host name, machine id and network cards (971, 1022, 1088). An old folder at a new path kept the wrong task.

**The rule.** The ledger records each device's link, and the disk follows the record. It moves when the application names the task, when the operator orders it, or when the cluster is confirmed and measures no worse on the device's own examples.

**The options.**

| Question | Turned down | Chosen |
| --- | --- | --- |
| Lend the link, and record the loan too | A wiped disk has no examples of the former task, so it could never measure again | No loans |
| Which clusters count as confirmed | Those of the first night, as before. A depot's wrong labels can found one of those as well, and "found before any release" is one more history to tell apart | Only by an act of the operator's: a name, an evaluation set, `release`, or `retire --into` it |
| A device with no examples to measure on | It moved, unless its disk remembered having declined, which a wiped disk had to guess | It stays, and `status` gives the command that moves it |
| Who wins after a restore | Always the ledger. A restore would then move links back to a former task, and so would a hello from a coordinator that lags | The later record. Numbers rise across epochs, so the disk keeps the number that it follows, and reports a later link again |
| The first link while the store is down | Wait for the record, with nothing for the application to load | Link at once, and report it later. There is no task to lose |

**What went.** The step `MEASURE_FORMER`; the memo's `formers`, `declined` and `moves`; `location_of`; a cluster's `is_late`; and the list of eras by which a device told a renamed task from another.

**Wrong guesses.**

- That the source would be shorter. `adapter.py` went from 417 lines to 312 and `adapter_folder.py` from 476 to 369, but mostly into five new modules. With the record, its rule, the return of old loans and the rebase's check of memory, these files together grew by about 250 lines.
- That a device could follow a retired cluster's heir as before. With first-night clusters unconfirmed, it stayed on the retired one for good. `retire --into` is the operator's word that the heir is a task, so it confirms it.
- That the random histories would only need new expectations. One of 40 found an older fault: a device put off one cluster's release by the number in its hello, though its fetch of another cluster had just had that release renumbered. It now goes by the offer itself.

**Cost.** One more record for each device, and one for each move. In a fleet that names nothing, a device whose work changes keeps its adapter until the operator answers `status`. Two running copies of one state folder share one link.

**The upgrade.** A device of 0.3.0 returns a lent link, and then reports its link once. One that has lost its disk by then gets the link of its last report, lent or not, since nothing else is known of it. A cluster that 0.3.0 had let links move to stays confirmed, unless it was a side cluster.

**Tests.** `tests/gate/test_links.py`, and a check of the rig's mornings under R19. The tests that a clone's move leaves the original's link alone went with the guess that they tested: a clone is now fenced, and takes a name of its own.

The scripts of bugs 750 to 763 and 784 all hold. Five needed changes that nobody else has checked. Those of 750, 761 and 784 count what a small fleet now holds back, 784's give `--from-round 1`, 761's declares `--files append` since one of its new lines equals a saved one, and 757's damages each node's copy of the blob.
