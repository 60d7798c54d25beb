# 1353. After an outage, an unusable evaluation set left the votes no time

**Showed.** A night of wrong labels was left unmeasured, and built on, where the votes would have held it.

**Found by.** A model reading the code.

**Cause.** Any set was taken to decide by itself, so nobody was waited for past the window.

**Fix.** An unusable one waits as none does.

**Test.** `test_votes_have_time_after_an_outage_if_the_evaluation_set_is_unusable`.

**Cost.** None.
