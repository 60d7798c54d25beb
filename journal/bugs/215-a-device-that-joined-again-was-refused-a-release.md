# 215. A device that joined again was refused a release

**Open** in part: a device that is wiped after it has trained still has no adapter if its cluster's night is then unmeasured.

**Showed.** In three ways. A wiped device that joined in mid-round had no `adapter`, and after an unmeasured night still had none. One that joined between two clusters' verdicts went without the second's release all day.
And of six that joined together one lacked a task's adapter, since each join gave the earlier release a number above the other.

**Found by.** A tester of [the fix that caused it](235-a-wiped-device-was-handed-a-lower-number.md).

**Cause.** The device was counted as having had its clusters' latest release, even where an earlier one could not be given a new number, since its cluster was training or being measured.

**Fix.** All releases get the same new number, in mid-round too. While verdicts are awaited nothing is done, since no release is announced then.
A device of one task is left as it was, since counting its release against it put other tasks' out of its reach.

**What is left.** The promise check wiped devices after they had had a ticket (seed 81004). The release was then older than what they had trained on, and an `unmeasured` verdict gives it no new number.
That is older than these fixes. Giving it one was not tried. `test_one_that_is_wiped_after_it_has_trained_gets_the_release_though_the_night_is_unmeasured` is expected to fail.

**Test.** `test_so_it_is_once_others_have_trained_and_nor_does_its_next_ticket_go_back`, and the three after it.

**Cost.** Other devices take the same weights under the new number, with no download.
