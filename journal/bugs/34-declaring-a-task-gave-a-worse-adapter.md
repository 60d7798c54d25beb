# 34. Declaring a task gave its devices a worse adapter

**Showed.** A device whose task was declared went from 100% to 0%.

**Found by.** The review of `850ef65`.

**Cause.** The new cluster had no parent, so it began from the base model and was compared with that.

**Fix.** `fleettune task` founds it from the nearest cluster that has a release. Any first version is compared with the release
that serves most of its trainers.

**Test.** `tests/coordinator/test_witnesses.py`, `test_a_declared_task_begins_from_what_its_devices_use_and_is_compared_with_it`.

**Cost.** A field in `Declare`. A declared task inherits its parent's lower learning rate, as one that is discovered does.
