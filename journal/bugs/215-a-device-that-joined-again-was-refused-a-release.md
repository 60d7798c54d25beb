# 215. A device that joined again was refused a release

**Showed.** In five ways. A wiped device that joined in mid-round had no `adapter`. One that joined between two clusters' verdicts went without the second's release all day.
Of six that joined together one lacked a task's adapter, since each join gave the earlier release a number above the other.
One that was wiped after it had had a ticket had no adapter for as long as its cluster's nights were `unmeasured` (seed 81004).
And until the next close, one that had joined again could not fetch the release of a task that it had never trained in.

**Found by.** Testers of [the fix that caused it](235-a-wiped-device-was-handed-a-lower-number.md), and the promise check.

**Cause.** The ledger guessed which releases a device had had, and shut it out of all below the latest, even where those got no new number.
And `unmeasured` was the one verdict that left a release below what the night's devices had trained on.

**Fix.** The guess is gone. When a device joins again and any release is below one that it may have had, all get the same new number, but for those that await a verdict.
Every verdict gives the release a new number. That a newcomer got nothing after an unmeasured night had followed from the old number alone, so `is_offered` now says it.

**Attempts that failed.** Leaving one-task devices out of the guess let their next ticket fall below a release that they had had.
A new number at an `unmeasured` verdict, by itself, handed a newcomer a release that nobody had compared with the base model at its work.
It also made `evaluate` take the release for the newest version, by its number, so that now asks for the head.

**Test.** `tests/coordinator/test_rejoining.py`, and `test_numbers_at_random.py`, which takes the rules through joins, lost disks, tickets, fetches, verdicts, rollbacks and retirements in any order.
It also found that a lender's rollback, while verdicts were awaited, gave a stand-in a higher number than the release that followed it, and that a retired cluster's release
stayed out of reach of a device that used it without having trained in it. Both are mended.

**Cost.** A release's number changes more often: after an unmeasured night, and when any device of a fleet with several tasks joins again.
Other devices take the same weights under the new number, with one call and no download.
