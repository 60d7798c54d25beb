# 834. `status --device`, `queue` and three messages say what is not so

**Showed.** `status --device` said "has had versions up to N" beside a higher version that the device had. After a retrain, `queue` counted more examples than were added. A model card gave today's `token_limit`, not that of the training. A revoked device's last line did not say that it was revoked. After the only cluster was retired, `evaluate` said that nothing had been trained.

**Found by.** A model running a pilot.

**Cause.** `highest_version` is set when a leg is assigned, and does not follow a later fetch. `queue` counts a retrained example twice. The card reads the present settings. `evaluate` takes a lack of centres for a lack of training. The revoked device's line was not traced.

**Open.** No fix was tried.

**Test.** An expected failure in `tests/security/test_open_bugs.py`. It shows the count of `queue` only.
