# 1284. Examples waited for a task that could not be declared

**Found by.** A model testing examples and secrets, as a lead.

**Showed.** `--data` with `--task c1`, or a name with a space, waited for ever. So did `Trainer.train`.

**Cause.** Only the queue and the inbox checked the name.

**Fix.** All ways in refuse it.

**Test.** `test_a_name_that_no_task_can_have_is_refused_before_any_example_waits_for_it`.

**Cost.** Release 0.2.0 ignored such a name. Take it out before upgrading the device.
