# 1357. A waiting update, or a coordinator that lagged, took a device past its cap

**Showed.** An update that had waited over a restart counted against the former round. A reply that named the former round started the count again, as did the next.

**Found by.** A model reading the code.

**Cause.** The first was sent before any hello. The second took any other round for a new one, since a restore lowers the number.

**Fix.** A capped device says hello first. It ignores the round before the one that it has joined, unless the epoch has changed.

**Test.** The last two in `tests/device/test_byte_cap.py`.

**Cost.** A capped device's waiting update needs a coordinator to answer first.
