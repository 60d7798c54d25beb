# 967. `fetch` ignored the device's own `--replace`

**Found by.** A model testing the fixes to devices' examples.

**Showed.** A device was restarted with `--replace phone` while paused. `fetch` then made passes over held-back examples with real numbers.

**Cause.** The device's own rules reached its disk only with a reply to a hello, and a paused device makes no call.

**Fix.** They reach it as the device starts, which erases what was held back without them. If the disk is too full to erase then, `fetch` still does not know.

**Test.** `test_a_device_that_starts_with_a_new_rule_erases_what_it_held_back_before_any_call`.

**Cost.** None beyond 801's.
