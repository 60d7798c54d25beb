# 800. Forgotten examples were trained, and written back

**Found by.** A model testing devices.

**Showed.** `forget --all` erased 160 examples while the device waited in a round. It then trained 99, and wrote 8 to the disk again as held back.

**Cause.** The device looked for erased rows only before a check-in, which may take hours. Legs, rehearsal, placing and measuring all used their copies in memory.

**Fix.** Whatever reads examples takes a `Permit` first, and sends its passes only over that permit's link (`device/examples/erasing.py`). `forget` voids all permits, inside an exclusive transaction. A leg then hands in the steps that it has, and the device begins its night again, as after a restart. Check-ins, and the transaction that writes held-back tokens, check the permit too.

Asking the database for each pass's rows would stall a step, and so the other devices in it, for as long as a large `add` holds the lock. So the count of erasures is the length of `fleettune.lock`, which can also grow on a full disk.

**Test.** `test_no_pass_is_made_over_examples_that_are_forgotten_in_mid_night` and `test_examples_that_are_forgotten_are_not_rehearsed`.

**Cost.** One `stat` for each call. Any `forget` ends the leg that is under way. A pass that was already being sent is not recalled.
