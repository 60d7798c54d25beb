# 801. `fetch` sent secrets under `privacy.replace`

**Found by.** A model testing devices.

**Showed.** A device was paused through the first round under a new rule. Its application's `fetch` then measured the release on held-back examples with real phone numbers.

**Cause.** Only the start of a night compared the rules with those that the examples were held back under. A device's own fetches between nights did not either.

**Fix.** Every reply to a hello gives its rules to the `Disk`, in the device and in `fetch`. If any is new, the held-back examples are erased, and are not given out even if that fails. All permits are voided too (bug 800), so a device in mid-night begins again under the new rules.

**Test.** `test_examples_that_were_held_back_under_fewer_rules_measure_no_release`.

**Cost.** From a new rule until its next night with examples, a device cannot compare releases.
