# 1173. A wide trial among few devices misses later ones

**Found by** a model testing the fix of 1143.

**How it showed.** A trial on 99% began with one device. Of eight that joined later, four got it.

**Cause.** A later device's chance is the lesser of the share and the highest lot that was drawn.

**Fix.** The chance is the share. The devices that the lots would put in beyond the share are recorded by name, as those that make it up already were.

**Test.** `test_a_wide_trial_among_a_few_devices_reaches_its_share_of_those_that_come_later`.

**Cost.** A field in `Trial`, with some 150 names for half of 100,000 devices.
