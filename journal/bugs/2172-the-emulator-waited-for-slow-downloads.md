# 2172. The emulator waited three minutes for slow devices' downloads

**Showed.** After a night of 97 s on SmolLM2-135M with two slow devices of six, the emulator waited its whole 180 s, and warned that some were still busy.

**Found by.** Nights that were run to time the step.

**Cause.** The slow devices were fetching the release: 20 MB over a link of 6 Mbit/s that is slowed ten times, or 260 s. A real device has all day for that. The small model's adapter is too small to show it.

**Fix.** A link has no delay once the night is settled. The same workload then ended 5 s after its night.

**Test.** `test_a_slow_device_fetches_its_release_without_delay_once_the_night_is_settled`.
