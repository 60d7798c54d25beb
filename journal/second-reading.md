# A second reading of the promise check, and an upgrade by the manual

The joined [promise check](promise-check.md) had to be as strict as the two that it replaced, and the [upgrade](upgrades.md) had been tried only by its authors.
A model that wrote none of either compared the checks line by line, and then used the commands as the manual says.

## The checks

Every old check has a successor, but for 1n, whose mechanism has gone. So have all 30 planted falsehoods. The limits, and the faults' kinds, chances and lengths, are the same.
This was a reading: the rig was not run. These had become looser, and were then tightened and read again.

| Row | What it let through | Now |
| --- | --- | --- |
| U3, U13 | A killed leg's update with a weight of zero, on the device's own word | No exemption |
| G4 | One step more than the device had taken | No exemption |
| F4 | Eight examples a night in CI's run, which holds none back; and any refusal for want of company, on the server's word | The run's setting; the device must have been alone |
| G6 | The larger of the old allowance and the new | The new one, and no more than the first leg says |
| U21 | Any lone step of a night, for each slow step in it | Only the step before a slow one, and the row says so |
| F6 | 55 s with a real model, where the row says 40 | 45 s, for the version's own writing |
| F3, F4, U14 | Words of the old list were missing from the rows | Put back |

**F8 is narrower than it was.** On one machine, `init` and `upgrade` now keep one copy of each blob. Release 0.1.0 kept three on that disk, and mended a flipped bit or a deleted file.
The row now says so. In `tests/store/` each deleted scenario has a successor or went with its mechanism, except that no test was found to measure the disk space that deleting blobs gives back.

## The upgrade

All on the small model, with made-up lines, and each device's count compared with its files.

| Trial | Result |
| --- | --- |
| Three nights on 0.1.0 with eight devices: undeclared tasks, a depot, a held night, a rollback, a `Trainer` program. `upgrade` killed 11 times | Six exports have the same weights, byte for byte. The next night saved 8 x 95, two wiped disks included. A clean audit |
| Devices killed nine times each, 0.5 to 2.6 s after their first start | No count changed |
| Servers and devices killed in mid-round, with 22,000 examples left; `upgrade` killed three times as it filled the store. Then files were compressed, renamed, sorted and cut, one disk was wiped and one was two nights old | Nothing lost or doubled |
| A backup of 0.1.0 restored under converted devices that were ahead of it | Exactly the lost examples were trained again |
| Three machines on loopback, a declared task, an evaluation set and `privacy.replace`; blank lines, `system` fields, a JSON array, long lines | Exact, but for the last two faults below |
| The queue and the inbox: retries, broken files, a mistyped task, a wiped disk given its batches again, `retrain` | Exact |

Not tried: a real model, an unsent update (CI's fixture has one), going back to 0.1.0, and a bucket.

| Fault | When last tried |
| --- | --- |
| After an upgrade `status` said that a release was on all devices, which held a withdrawn one | Mended |
| `versions` had lost the old nights' losses | Mended |
| `retrain` accepted a round from before the upgrade, and silently trained nothing. It also accepted one that was never set aside | Mended: both are refused |
| `retrain` held back 5 of each 95 examples that had been trained, against D8 and P6 | Mended |
| Lines that 0.1.0 was unsure of were blamed on a lost disk | Mended |
| Beside a bookmark of 0.1.0, a wiped disk's `queue` counts held-back lines as saved: 3,292, where the ledger has 3,269 | Seen once |
| `status` against running servers of 0.1.0 waits a minute, and does not mention `upgrade` | Seen once |
| If several machines have `authority/`, each acts as the operator, and the losers end with misleading advice. Running them again finishes the upgrade | Seen once |
| A file that was only appended to, with lines that the two releases read differently, is called rewritten. `status` advises `--files replace`, which **trains them twice**: 381 saved of 300 lines. Only the changelog says `queue drop` | Seen once |
