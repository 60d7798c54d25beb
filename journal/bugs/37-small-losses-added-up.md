# 37. Small losses on the evaluation set added up

**Showed.** Six nights, each three answers in twenty worse, took 100% to 10%.

**Found by.** The review of `850ef65`.

**Cause.** A difference that might be chance was released, and the next night was compared with that version.

**Fix.** Such a night is built on and not released. The tolerance counts from the best release, on the set and on the devices'
examples.

**Test.** `tests/coordinator/test_witnesses.py`, the two tests of small losses.

**Cost.** On a small set, a night that misses one more answer waits for a better one.
