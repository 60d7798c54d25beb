# 1143. A trial among a few devices reached most of those that came later

**Showed.** A trial of 5% that began with one device was offered, on average, to half of the devices that joined the task afterwards.

**Found by.** A model reading the rules of releases.

**Cause.** The trial was for every lot up to that of the last device drawn. Among a few devices that lot is high.

**Fix.** The highest lot is at most the share. Devices with higher lots that are needed to make up the share are recorded by name.

**Test.** `test_a_trial_among_a_few_devices_reaches_only_its_share_of_those_that_come_later`.

**Cost.** A field in `Trial`. A trial from 0.2.0 keeps its devices.
