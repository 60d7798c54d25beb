# 1241. After going back from a rebase, a device did not know which night an example was in

**Found by** a model testing the operator's tools.

**How it showed.** After a rebase and a restore of its backup, `retrain` trained 285 of 570 examples in silence. A second rebase trained a held night of wrong labels, and released it at 31% accuracy.

**Cause.** A new era erased each row's leg. The restored ledger's bookmark tells only that a row is saved.

**Fix.** The device keeps what a new era undoes, with the era in which it happened (`device/examples/undone.py`). It puts back all that a later ledger's history has. The bookmark is still read.

**Test.** `tests/device/test_going_back_from_a_rebase.py`.

**Cost.** About 35 bytes for each undone row, until the row is forgotten. A full queue refuses `add` a little sooner. At first it dropped them as its last resort, and the bug then returned for those rows (`test_a_full_queue_keeps_what_going_back_needs`).
