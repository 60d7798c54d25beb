# 215. A device that joined again was refused a release

**Open** in part: a device that is wiped after it has trained still has no adapter if its cluster's night is then unmeasured, and one that has joined again may be refused another task's.

**Showed.** In three ways. A wiped device that joined in mid-round had no `adapter`, and after an unmeasured night still had none. One that joined between two clusters' verdicts went without the second's release all day.
And of six that joined together one lacked a task's adapter, since each join gave the earlier release a number above the other.

**Found by.** A tester of [the fix that caused it](235-a-wiped-device-was-handed-a-lower-number.md).

**Cause.** The device was counted as having had its clusters' latest release, even where an earlier one could not be given a new number, since its cluster was training or being measured.

**Fix.** All releases get the same new number, in mid-round too. While verdicts are awaited nothing is done, since no release is announced then.

**What is left.** The promise check wiped devices after they had had a ticket (seed 81004). The release was then older than what they had trained on, and an `unmeasured` verdict gives it no new number.
That is older than these fixes. Giving it one was not tried. `test_one_that_is_wiped_after_it_has_trained_gets_the_release_though_the_night_is_unmeasured` is expected to fail.

And until the next close, a device that has joined again cannot fetch an earlier-numbered release of a task that it never trained in (`test_nor_does_it_lose_its_reach_to_another_tasks_release`).
Leaving one-task devices out of the rule mended that, but let their next ticket fall below a release that they had had, so it was undone. Renumbering whenever any live release would be shut out
passed the ledger's tests in a trial, and was not run with real servers.

**Test.** `test_so_it_is_once_others_have_trained_and_nor_does_its_next_ticket_go_back`, and the three after it.

**Cost.** Other devices take the same weights under the new number, with no download.
