# 1356. A device with over 32 adapters could leave a finding unreported

**Showed.** `status` would not say that it had turned a release down, and the servers would not keep its own weights to compare with.

**Found by.** A model reading the code.

**Cause.** One request has room for 32, which went by name.

**Fix.** Those that it has turned down or could not measure go first.

**Test.** `test_a_device_with_more_adapters_than_it_can_report_names_those_that_need_the_operator`.

**Cost.** None. `status` still does not count it as having the others.
