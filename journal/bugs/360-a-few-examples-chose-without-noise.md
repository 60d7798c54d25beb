# 360. A few examples chose their cluster without noise

**Showed.** A device with under 16 examples said which centre it was nearest, so a coordinator could read even a single example. Release 0.1.0 said nothing for so few.

**Fix.** [A noised vote](../voting.md).

**Test.** `tests/device/test_voting.py`, and `test_a_device_with_few_examples_says_nothing_without_noise`.

**Cost.** Noise misplaces 2% of devices with four examples, and a new device with fewer waits.
