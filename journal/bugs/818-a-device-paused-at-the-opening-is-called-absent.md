# 818. A device that was paused at the opening was called absent

**Showed.** The `--not-now` file existed when a round opened. `status` had not heard from the device, and never showed its reason.

**Found by.** Models testing pauses.

**Cause.** A paused device waits before each call, even its `Hello`. It gave its reason only at a check-in, and the ledger forgot that with the round.

**Fix.** A device that pauses says why in a `Hello`, until a coordinator has recorded it. The ledger keeps the reason over any rounds, until the device says that it goes on.

**Not chosen.** A paused device could go on asking for the round. But its reason may be a metered link or a low battery.

**Test.** `tests/device/test_pausing.py`.

**Cost.** A field of `HelloRequest`, a record `Paused`, and a field of the device's state. Each pause that the device notices costs a call and a record at each end. One that is switched off while paused is shown as paused until it is back.
