# 123. A hold sets honest devices' examples aside for good

**Mended** by [an identity for each example](../example-identity.md). `fleettune retrain TASK --round N --except DEVICE` has devices add that night's rows again, once. Test: `tests/ops/operator/test_queue_commands.py`. What follows is of release 0.1.0.

**Showed.** Three devices of five had wrong labels for a night. The hold set all 1,366 examples aside, the other two devices' 190 too. `status` says so, but nothing trains them again.

**Found by.** A walk through the known faults.

**Cause.** A cluster's devices share every step, so one's work cannot be taken out of the held version, nor put into the released one. Only its device has an example, and its position has moved past it.

**Fix.** Two were tried through the real commands, on that fleet. One honest device had examples that the release already answered, and the other had a new lesson. The third night's data was sound.

| At a hold | The third night | Honest examples trained again |
| --- | --- | --- |
| Nothing more, as now | is released | none |
| Every trainer's position goes back | is held too, and its 744 sound examples with it. With no new data it is held again | all, and set aside again |
| Only those whose answers the release knew | is released | the first device's, which it had no need of. None of the new lesson |

The wrong labels come back with the right ones, and a loss under the release cannot tell a new lesson from a wrong one. Either way an example is in two acknowledged updates, which promise 1 forbids,
and the application has been told that it may delete it. So neither was kept. A rollback sets examples aside in the same way, at the operator's word.

No other choice of whom to send back can do better, not even the operator's by a revocation: each acknowledges an example twice. To acknowledge only at the verdict would avoid that,
but an update would then not be saved until morning, which promise 1 forbids too.

What an operator can do: `fleettune release` brings the whole night back, until the next has trained. Or the application writes those examples again, each with a new `"id"`.

**Test.** `test_an_honest_devices_examples_are_still_to_be_trained_after_a_hold`, expected to fail.

**Cost.** None.
