# 1064. After an outage past the window's end, the first half of the votes decided

**Showed.** Three devices of five taught wrong answers to the work of the other two, who voted 3 s later. The night was released.

**Found by.** A model testing the fix of bug 770.

**Cause.** With half of the votes in, the wait ended with the window, which was over. Only a smaller share was given more time.

**Fix.** The same least time holds however many have voted.

**Test.** `test_devices_have_time_to_vote_after_an_outage_that_outlasts_the_window`.

**Cost.** After such an outage the verdict may be later.
