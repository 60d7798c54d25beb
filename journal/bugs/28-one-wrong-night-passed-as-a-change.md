# 28. One wrong night passed as a change

**Showed.** After any hold, the next night that contradicted earlier ones was released, even one label for every prompt.

**Found by.** The review of `850ef65`.

**Cause.** The rule looked only at whether the last verdict was a hold.

**Fix.** Devices also measure the last night's unreleased version. It must know tonight's answers, which it never saw, and fit
them to their own prompts better than to others. Most witnesses must show the change, and tonight's version must have learnt it.

**Test.** `tests/coordinator/test_releases.py`, `test_a_change_is_released_on_its_second_night_and_noise_never`.

**Cost.** Two fields in `MeasureRequest` and `Measurement`, and a fourth version to measure after a night that was not released.
A true change that under half of the devices see in their held-back examples, or that one night is too small to teach, waits for
`fleettune release`.
