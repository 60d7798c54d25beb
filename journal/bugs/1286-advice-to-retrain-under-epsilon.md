# 1286. Commands advised `retrain` under `privacy.epsilon`, which refuses it

**Found by.** A model testing examples and secrets, as a lead.

**Showed.** `rollback` did. So did `release`, `open --wait` and `status`. `status` also named no restore among the causes of parked examples.

**Cause.** The sentences were the same for every deployment.

**Fix.** They say that none can be trained again, and the causes include a restore. The servers have only a count of parked examples, so `status` still cannot say which cause it was.

**Test.** `test_no_command_shows_a_training_loss_or_advises_retrain`.

**Cost.** The JSON of `status`, `release` and `rollback` gains `is_private`.
