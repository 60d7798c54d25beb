# 1303. A huge backlog was refused as malformed

**Found by.** A model that read the code.

**Showed.** A device with over ten million examples sent a check-in that was refused as `malformed`, so it could never train. That refusal is not recorded, so each round would wait for it. It was shown on the two functions, not on the programs.

**Cause.** The device did not keep to the protocol's limit.

**Fix.** It claims ten million at most. `malformed` stays unrecorded: no other way is known for an honest device to earn it, and a dishonest one can hold a round open by silence.

**Test.** `test_a_device_with_over_ten_million_examples_is_not_refused_as_malformed`.

**Cost.** `status` counts no more for such a device.
