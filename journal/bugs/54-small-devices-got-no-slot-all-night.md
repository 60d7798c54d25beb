# 54. Small devices got no slot all night

**Showed.** With two slots and too short a window, a rare task's small devices saved nothing.

**Found by.** The review of `850ef65`.

**Cause.** Slots went strictly to the device with most left.

**Fix.** A device that has yet to teach its cluster anything tonight goes before all others, unless it has been wasting tickets. First legs are short.

**Test.** `tests/coordinator/test_check_in.py`.

**Cost.** The longest devices start their second legs later, which can lengthen a night's tail. A window with no room for one leg of each device still leaves out the smallest.
