# 36. The next round cancelled a verdict

**Showed.** A round that was opened by hand and ran past `opens_at` never had its verdict, and no device got an adapter.

**Found by.** The review of `850ef65`.

**Cause.** Opening a round ends any measuring, and the schedule opened one as soon as the last had closed.

**Fix.** The schedule and `fleettune open` wait for the verdicts.

**Test.** `tests/coordinator/test_witnesses.py`, `test_the_schedule_opens_no_round_while_a_verdict_is_awaited`.

**Cost.** A round may open late by up to `coordinator.measure_s`.

**A hole in that fix.** `fleettune open` during a round left the refusal to the ledger, so a close just before its record landed
lost the verdict. It now refuses by itself: `test_open_sends_no_record_that_could_land_just_after_the_close`.

The ledger does not refuse such a record, and need not. An opening names its round, and is sent only by one who has seen the round before it closed and judged. Measuring begins only at
a close, so however late the record lands, it finds no verdict awaited or is rejected for its number.
