# 610. A trial misses a device's other task

**Showed.** Under manual approval, five devices each trained two files, in `c1` and `c2`. `release c1 --share 0.5`, and then `0.99`, said "on trial with 0 devices", and none fetched it.
`versions` gave `c1` 0 devices, and `status` 5. A release to all reached all five.

**Found by.** Following the manual with the real commands, on banking77 and XQuAD.

**Cause.** `_begin_trial` in `ledger/releases.py` draws lots only among devices whose one `cluster` is that one.

**State.** Mended as [bug 763](763-a-trial-misses-a-second-task.md).
