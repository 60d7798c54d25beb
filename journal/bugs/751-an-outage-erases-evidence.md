# 751. An outage made a device erase its evidence against a release, and take it

**Showed.** Two devices had turned down three releases that ruined their work. After a pause of the split server for 20 s they took the next: 40 of 40 right answers became 0.

**Found by.** A model testing releases, and another testing devices.

**Cause.** A failure to measure replaced the finding with a blank one, and only the finding kept the examples that showed the harm.

**Fix.** Only a measurement replaces a finding. A device also keeps the examples of the last three nights behind its own adapter, so one that has never been able to measure loses none either. See [the design](../the-right-adapter.md).

**Test.** `test_mornings_with_no_way_to_measure_cost_a_device_no_evidence` in `tests/gate/test_mishaps.py`.

**Cost.** A device that is behind keeps up to three more nights of held-back examples, still for 30 rounds at most.
