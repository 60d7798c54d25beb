# 1824. A missing inbox kept a device out of its round

**Found by.** A model testing the fix of bug 1664.

**Showed.** The card with the inbox was taken out. The device trained none of the 160 examples in its queue, and the round waited for it.

**Cause.** Listing the inbox caught only a lack of permission. Any other error ended each try before its first call.

**Fix.** Any error in listing it is logged once and counted as a file that is left. The device carries on.

**Test.** `test_an_inbox_that_is_away_is_reported_once_and_taken_when_it_is_back`.

**Cost.** None.
