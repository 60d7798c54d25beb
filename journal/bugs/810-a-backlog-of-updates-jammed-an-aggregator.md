# 810. A backlog of updates jammed an aggregator

**Showed.** An aggregator with 5% of a core acknowledged 2.5 updates a second while few waited, and none once about 200 did. It is [bug 560](560-aggregators-jam.md), on one machine.

**Found by.** A model testing under load, on `66e4b0a1`. Another traced it in a review.

**Cause.** Waiting work took the aggregator's time. It began far more handshakes than it could finish, and said "busy" only after one. Its event loop, kept busy so, starved the thread that checks updates. As an owner, it walked every unanswered leg at each step and at each question about a device. And coordinators went on giving legs.

**Fix.** [A standing backlog](../standing-backlog.md) has the design and its measurements.

**Test.** `tests/aggregator/test_backlog.py`.

**Cost.** A device waits up to 8 s at a busy aggregator before it tries the next, where it was sent on at once. A step's outcome has one more field.
