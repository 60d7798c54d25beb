# 917. Under a cap below one adapter's size, a device never got a release

**Showed.** With a cap of 1 MB and an adapter of 0.95, it downloaded no byte in five idle rounds.

**Found by.** A model testing devices.

**Cause.** It began a download only if the cap had room for all of it.

**Fix.** Between rounds it takes as many pieces as the cap allows, and goes on the next day. In an open round it still asks for room for all, so that training comes first.

**Test.** `test_a_release_that_is_larger_than_the_cap_comes_over_several_days` in `tests/device/test_adapter.py`.

**Cost.** Those pieces are wasted if another release comes first. A task that is released every night still needs a cap that holds one adapter.
