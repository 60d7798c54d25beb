# 1287. Under `privacy.epsilon` the ledger had each leg's loss without noise

**Found by.** A model reading the guarantee, which excepted it.

**Showed.** A leg may be one example, and its loss was in the ledger, reports and backups.

**Cause.** It was sent for `status`, whatever the settings.

**Fix.** Under ε the device does not send it.

**Test.** `test_no_command_shows_a_training_loss_or_advises_retrain`, and each test that watches a private device's calls.

**Cost.** Under ε, `status` and the dashboard show no training loss. An evaluation set still gives one for each night.
