# 757. Wrong labels were released after `scrub --give-up`

**Found by** a model testing the store.

**How it showed.** The second release's blob was given up. Devices deleted their sound adapters. The next night had wrong labels, beat the base model, and was released: 40 of 40 right answers became 0.

**Cause.** The cluster was left with no release, although the first was kept, and "no release" was read as "a first night". A release that the servers no longer listed was called withdrawn.

**Fix.** The latest earlier release takes a lost one's place. The ledger notes that it is only a stand-in. A night that is worse is held, and one that beats it is `unmeasured`, by votes or by an evaluation set, until the operator releases one.
The first fix trusted the stand-in unless the right answers had changed. A model testing it tried a label that only the lost release had learnt, on which the stand-in is no better than wrong labels.
The same holds after restoring a backup that lacks the release. A device deletes an adapter only if the ledger has withdrawn those weights, or never offered them.

**Tests.** The first four of `tests/gate/test_baselines.py`.

**Cost.** One field of the state, and one `release` by hand after a release is lost.
