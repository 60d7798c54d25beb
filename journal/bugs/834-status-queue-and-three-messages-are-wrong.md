# 834. `status --device`, `queue` and three messages say what is not so

**Showed.** `status --device` said "has had versions up to N" beside a higher version that the device had. After a retrain, `queue` counted more examples than were added. A model card gave today's `token_limit`, not that of the training. A revoked device's last line did not say that it was revoked. After the only cluster was retired, `evaluate` said that nothing had been trained.

**Found by.** A model running a pilot.

**Cause.** `highest_version` is set when a leg is assigned, and does not follow a later fetch. `queue` counts a retrained example twice. The card reads the present settings. `evaluate` takes a lack of centres for a lack of training.

**Fix.** `status --device` says what the number is: the device trains on no version below it. `queue` counts an example under its order while that wants it, and otherwise where it was added. The review records `token_limit`, and the card gives that. `evaluate` measures a retired cluster that is named. A revoked device had tried its token again, which the fix of 712 ended.

**Test.** `test_a_devices_status_does_not_deny_the_version_that_it_has`, `test_queue_counts_each_example_once_while_an_order_stands_lapses_and_is_followed`, `test_a_model_card_gives_the_token_limit_of_its_night_and_not_todays`, `test_evaluate_measures_the_only_cluster_after_it_is_retired` and `test_tokens_end_and_a_revoked_device_never_comes_back`.

**Cost.** A field in `Review`. The card of a version from an earlier release says that the limit was not recorded.
