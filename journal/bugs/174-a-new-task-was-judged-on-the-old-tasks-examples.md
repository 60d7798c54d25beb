# 174. A new task's first night was judged on the old task's examples, and thrown away

**Showed.** Devices took up a second task, in a file that came before the first task's. Its cluster learnt it, was held on the first task's examples, and 3,000 acknowledged examples were set aside, with no fault.
After a short night it was released on those examples instead. On a first night, a device of two tasks was denied its own task's release.

**Found by.** Testers of the core and of the clients, and the promise check (R3), each by itself.

**Cause.** [Putting strays off](118-a-few-odd-lines-stopped-a-device.md) held none of them back. The examples that were held back counted for every position, so the last leg's cluster claimed them.
And a device with no examples of a cluster took its others to be of the same task.

**Fix.** On the night that a run is put off, some of it is held back too. Held-back examples count only for the lines that were in turn. A device with none of a cluster's own reports nothing on it.

**Test.** `tests/device/test_strays.py::test_a_task_that_was_put_off_is_measured_on_its_own_examples_alone`.

**Cost.** Lines that are put off lose up to four of their number to that. [Those wait with them](198-held-back-examples-went-to-another-task.md).
