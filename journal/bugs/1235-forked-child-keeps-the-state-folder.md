# 1235. A forked worker kept the state folder after its trainer was closed

**Showed.** After `multiprocessing.Pool`, the next `Trainer` was refused: "Another process is using".

**Found by.** A model testing the device.

**Cause.** A `flock` lasts until every copy of its file is closed.

**Fix.** A child closes its copy as it is forked, and the parent unlocks. Since a child may train with its parent's trainer, training holds a second lock, which a new trainer also tests.

**Test.** `tests/device/test_stopping.py`.

**Cost.** One more empty file in the state folder, `fleettune-training.lock`.
