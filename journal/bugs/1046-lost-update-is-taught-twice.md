# 1046. The examples of an update that was given up are taught twice

**Showed.** The files of unmerged updates were lost, and the operator ran `scrub --give-up`. Devices trained those examples anew, though the head had their passes. `audit` said that two updates "count the same examples".

**Found by.** A model testing the operator's commands.

**Cause.** The ledger moved the device's position back, and did not count the passes as stored and unsaved. The transcript did not say that an update was given up.

**Fix.** The examples of a device's latest teaching leg are replayed. The ledger can replay no earlier leg, so those stay saved: the layers above the cut have them once, and only the change below it is lost. If the head is lost too, all are trained anew. A restore of a backup that lacks an update follows the same rule.
`audit` counts such examples once. It still exits with 1, since an acknowledged update was lost, and now says so at once and by name.

**Test.** `tests/ledger/test_lost_updates.py`.

**Cost.** The transcript's line `restored` has two more fields.
