# 2019. Three late devices were each refused for want of the others

**Showed.** Two late devices were refused for want of company. A third came 80 s later, while both were still on, and was refused too.

**Found by.** A pilot.

**Cause.** A refusal ended the device's night. It made no more calls for work, so the ledger took it for absent.

**Fix.** The device asks again until the close, and the ledger notes that it is present. Its refusal is lifted once those present make a quorum. The round still does not wait for it. [The options](../pacing-by-real-passes.md#refusals-that-are-not-final).

**Test.** `test_two_late_devices_that_were_refused_train_when_a_third_comes`, with real servers, and `test_late_devices_that_were_refused_train_once_enough_have_come_for_a_quorum`.

**Cost.** A refused device calls every 5 to 10 s while the round is open, within half of its byte cap. `train()` returns at the close, and not at the refusal.
