# 400. A replaced key reached its successor's leg

**Showed.** A device was enrolled again after its key was stolen. The stolen key repeated the new key's calls to a split server, and was answered 54 times of 66.

**Found by.** The promise check (row S5).

**Cause.** A split server finds a slot by the name in the certificate, and reads no ledger, so it did not know that the key was replaced.

**Fix.** A ticket names its device's replaced keys, and the server refuses them, as coordinators and aggregators do.

**Test.** `tests/split/test_leg.py::test_a_replaced_key_gets_nothing_of_its_successors_leg`.

**Cost.** None.
