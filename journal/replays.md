# Replaying a leg that was cut off

## The problem

A pass is in the replica before its device can know: no protocol closes that gap, since the last message can always be lost. [Bug 147](bugs/147-passes-beyond-a-receipt-counted-twice.md) was narrowed twice, by a recount and by a log of passes.
It still trained one pass twice after a lost reply, and a whole leg after a power cut, an expired leg or a silent aggregator. A receipt may count only passes whose gradients the device has had, so counting them was no way out.

## The choice

Two parties each hold half of the fact. The ledger knows how many of a leg's first examples are in versions. The device's database has the leg's rows in order, synced before its first pass.
So the device passes over just those rows again, in a leg of weight zero. Its own layers get their gradients, the split server gives an ordinary receipt, and the replica gets nothing.
The ledger gives such legs only for as many examples as were stored and not saved, so a thief gains no pull by them.

| Option | Result |
| --- | --- |
| Count the lost pass in a receipt | Breaks the promise above. Built earlier, and taken out |
| Log each pass's gradient on the device | Covered a kill, and not a power cut or a lost reply. It wrote 0.2 MB a pass at 1B. Removed: a replay covers all of these, and costs that leg's computing again |
| Have the device send a gradient of zeros for those rows | Needs no server change. But the pass would count as company and against the allowance, and the device's layers would learn nothing. Not built |
| A leg of weight zero | Chosen. In `tests/device/test_recounting.py`, 80 examples pull 80 after a lost reply, a kill and two missed rounds |

## When the count is final

A pass may be in the replica for 40 s before a version names it, and a restarted device is back in two.

| Option | Result |
| --- | --- |
| Wait 40 s after any unfinished leg | Four times the stall that a failed server may cost. Not built |
| Give the next leg at once, have the owner hold it, and void it if more is stored | Exact, but it wasted a ticket in three runs of three, and in one the device waited 15 s for its slot to lapse. Built in "Replay the stored passes of a leg that was cut off, and drop the log of passes", and taken out |
| The coordinator asks the owner to end the leg, and waits for its word | Chosen. No ticket is wasted, and the ledger needs no rule for it |

Validity was first tied to the head's lineage. Any revocation begins a new one and keeps the weights, so it goes by whether the leg's stint was set aside.

## What testing found

- A replay's passes first joined the open step, and were only left out of its quorum. Beside two rehearsers that step had no new work, so it was dropped every 10 s and the round never ended. Three real devices with kills showed it in their first night. Such passes are now counted at once, in no step.
  The same run then had 7 kills in two nights: 466 examples were replayed, 3,552 taught and 3,552 saved.
- With 10 kills the counts were as exact, but `audit` called promise 3 broken: replayed passes had been published while an earlier step stood open. They move no weights, so it now leaves them out of that order.
- A replay of a device's only leg held nothing back, and left those rows waiting while it said that nothing was left. The promise check found it. A leg's held-back rows are now kept with its others.

## A lost disk

If the disk that chose a leg's rows is lost, put back from before that leg, or overtaken by a clone, no disk says which rows they were: servers may not know examples, and the bookmark is of saved ones.
The leg's stored passes were therefore trained again. Since [bug 1107](bugs/1107-a-lost-disks-leg-was-taught-twice.md), each check-in has an encrypted note of the next rows' hashes, which the ledger keeps and gives back.
An old disk whose file ends within a noted run still cannot hash that run. To replay its lines unproved could leave them out of the replica, so it trains them.
