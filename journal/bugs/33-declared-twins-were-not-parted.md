# 33. Declaring two twin tasks did not part them

**Showed.** Declared from twenty examples each, `damage` and its twin got 99 of 320 placements wrong.

**Found by.** The review of `850ef65`.

**Cause.** The pairing was used only between centres within 0.125 in form. Two means of twenty examples lie further apart than that by
chance, and devices chose by that chance.

**Fix.** That threshold is gone from the device. It weighs form and pairing together (`likeness.py`), and makes little of the directions in
which its own examples vary, since the chance in a small mean lies there. A pairing counts by how far it exceeds chance.

A wider threshold was tried: it mended these twins, and misplaced 23 to 33% of the devices of other declared tasks. So was one covariance
over form and pairing, which left 5 to 20% of these twins wrong.

**Test.** `test_twins_that_are_declared_from_twenty_examples_are_parted`.

**Cost.** A check-in sketches 128 examples and not 64, so a change from one twin to the other within a queue is found less exactly. Twins with
26 labels, which twenty examples cannot cover, still misplace about one device in ten: declare those from more.
