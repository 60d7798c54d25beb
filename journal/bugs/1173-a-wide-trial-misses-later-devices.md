# 1173. A wide trial among few devices misses later ones

**Found by** a model testing the fix of 1143.

**How it showed.** A trial on 99% began with one device. Of eight that joined later, four got it.

**Cause.** A later device's chance is the lesser of the share and the highest lot that was drawn.

**Open.** No fix was tried. Make it the share, and record by name the devices that are spared.

**Test.** An expected failure, `test_a_wide_trial_among_a_few_devices_reaches_its_share_of_those_that_come_later`.
