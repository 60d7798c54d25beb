# 933. With `--skip-broken`, a newly broken line made a saved batch look new

**Found by** a model testing the upgrade.

**How it showed.** A batch that 0.2.0 had saved was given again after a lost state folder, and 76 saved examples became 151.

**Cause.** The fix of bug 786 refuses more lines, and a line that is left out was no part of the batch's hash.

**Fix.** Such a line keeps its place, as a dropped row with no text.

**Test.** `test_a_batch_whose_line_is_now_skipped_as_broken_is_still_the_same_batch`.

**Cost.** `queue` counts those lines as dropped.
