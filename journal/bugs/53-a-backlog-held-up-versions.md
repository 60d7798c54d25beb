# 53. An owner published nothing while it stacked a backlog

**Showed.** For 17 s with 12,000 updates, and it took in no update either.

**Found by.** The review of `850ef65`.

**Cause.** It stacked all that waited before it went on, and its intake gave way entirely meanwhile.

**Fix.** It stacks for a second at a time, and intake always keeps eight places.

**Test.** `tests/aggregator/test_owner.py`.

**Cost.** A backlog takes a little longer, since versions are published during it.
