# 233. A version that a device was asked to measure could be swept

**Showed.** A device had kept an old version of one cluster for 16 nights, and then trained in another. While that one was being measured, the operator released the first cluster's version to it.
Its ticket still named the old version, which the sweep could now delete and a backup left out. A verdict could then have listed the deleted version as the one that the device keeps.

**Found by.** A reading of `needed_blobs`, and then the ledger's rules alone.

**Cause.** `needed_blobs` knew the versions of withheld devices, but not those that a measuring notes for its guests and for a retired cluster's devices. Usually some cluster still keeps them.

**Fix.** All three are needed. A restore that lacks one has the device compare with the base model, as it did for a withheld device.

**Test.** `tests/coordinator/test_withholding.py::test_so_it_does_while_it_compares_another_clusters_version_with_that_one`.

**Cost.** Such a version is kept until the verdict.
