# 46. A machine that is cut off from the other servers holds its devices

**Showed.** In a cut of 75 s, a device's `Close` was held for 77 s.

**Found by.** The review of `850ef65`.

**Cause.** The old owner never heard that it was deposed, and went on stepping with the split server beside it. Those steps kept alive legs whose
passes could never be stored.

**Fix.** An owner calls no worker while the store is out of its reach, or has refused its latest version. Its legs then end, and their devices hand in
what is stored and check in elsewhere. It keeps its replica unless another takes the cluster.

That alone caused a new stall, of 32 to 37 s: an owner that reached only its own machine's store node took no steps, but was still heard, and kept its clusters.
It now says that it is cut off, and another takes them. That in turn moved clusters after an outage of the whole store, which is
[bug 111](111-an-outage-of-the-store-moves-clusters.md).

**Test.** `test_an_owner_that_cannot_store_versions_lets_its_devices_go`, in `tests/split/test_long_steps.py`, and `tests/aggregator/test_cut_off.py`.

**Cost.** No training while the store is out of reach or full. Legs end if that lasts 15 s.
