# 811. An outage of the split servers had the last devices refused as too late

**Showed.** Five of six devices had finished, and stood by to rehearse. The split servers were down for a minute. After 30 s the sixth was refused as `too_late`, and the round closed without 285 of its 292 examples.

**Found by.** A model testing the core, on `66e4b0a1`.

**Cause.** Thirty seconds without a rehearser stood for "nobody can rehearse". With no slot, nobody had been asked.

**Fix.** A coordinator notes when the servers last could begin no leg: no split server or no aggregator served, all aggregators were behind, or it was not running itself. No wait for company runs out until 30 s after that, and the device is told the true reason. Nor is a device sent away for the night within 30 s of a time in which no split server had room.

**Test.** `tests/coordinator/test_false_reasons.py`, for each cause at the start, in the middle and at the end of a wait.

**Cost.** A device that truly has no company hears so, or trains without, up to 30 s after the servers are well. That includes a coordinator's first 30 s.
