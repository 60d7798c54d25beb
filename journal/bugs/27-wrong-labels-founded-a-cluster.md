# 27. Wrong labels founded a cluster and passed the evaluation set

**Showed.** A night of wrong labels in capitals looked like a new form of work. Its cluster was released at once, at 0%, and
`retire` left that adapter on the devices.

**Cause.** A cluster of another form was excused from earlier examples, and had no evaluation set.

**Fix.** The excuse is gone. A device leaves out its earlier examples only if tonight's prompts are unlike theirs. Otherwise they
count, and the new cluster takes the evaluation set of the one that served its devices. The devices of a retired cluster go back
to the one that served them.

**Test.** `tests/coordinator/test_witnesses.py`: the set follows its devices, and a retired cluster's devices go back.
`tests/device/test_measuring.py` has the prompts. `test_morning.py` and `test_mishaps.py` run with `discover_tasks` as it ships.

**Cost.** A device with under six held-back examples cannot tell that its prompts are new, so its new task waits for a second
night. A second task with the same prompts as one that has an evaluation set waits until the operator removes the set from it.

An attempt that failed: leaving out what all prompts share, such as a chat template, told more tasks apart. But then a day's serial
numbers were all that was left, and wrong labels were released as a new task. So under a long template a new task may wait a night.
