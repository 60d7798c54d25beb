# 340. A night that ruined one depot's work was taken for noise

**Showed.** Three devices of six had rotated labels of their own, and accuracy fell from 98 to 45%. The night was `unmeasured`. With one of three it was released, and that device took the next night's.

**Cause.** The error of the mean vote grows with the harm when devices disagree. On the device, the spoilt night's examples cancelled the sound night's, and then pushed them out.

**Fix.** Each night's examples are also judged apart. A version that is far worse for over a fifth of the voters is held. A device keeps the examples that showed it. This also holds wrong labels after a deep rollback.

**Test.** `test_a_night_that_ruins_the_work_of_over_a_fifth_of_the_devices_is_held_and_names_them`, `test_a_device_whose_own_wrong_labels_ruined_a_release_refuses_it_night_after_night`.

**Cost.** One liar among four voters can hold a night. With two ruined devices of ten it is still released: they keep 59 of 60 right, and `export` has 26.
