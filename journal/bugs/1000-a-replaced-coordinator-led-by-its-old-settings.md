# 1000. A replaced machine's coordinator led by its old settings

**Showed.** Machine A lost power, B replaced it, and a setting was changed. A booted, and closed a round by its old `close_at_share`, or opened one by an `opens_at` that was gone. With B down, it released a night under `approval = "manual"`.

**Found by.** A model testing the fixes of bugs 704 and 953.

**Cause.** The leader was the first live coordinator by name, whichever machine had it. Only heartbeats told a replaced one, so it led until it was told, and for as long as its successor was down.

**Fix.** The ledger records which machine has each coordinator's name (`coordinator/rounds/claim.py`). An earlier one does not lead, record a night's settings or run `on_night`, and the others leave it out when they choose a leader.
It has the name back as before, if other servers reach it as it starts, or once a device reaches it while no successor is heard.
It gives lent machines no settings. One that wakes from a freeze has an old copy of the ledger, so a leader reads to the log's end, and asks again whether it leads, before it opens, closes or gives a verdict.

**Test.** `tests/coordinator/test_replaced.py`.

**Cost.** A record `Coordinating`, once for each machine and at each start on several machines, and a field of the state.

**Left.** A restore or `scrub --give-up` forgets the machines, so an old one that is left on can lead until its successor starts. That was read, not run.
