# Centres without storing a fingerprint

**The problem.** No server may store a fingerprint, and the ledger must have each cluster's centres. In a small fleet, and for a depot with its own labels, a centre is one device's fingerprint (bug 803).

Proposed centres were easy: they live for seconds, so memory will do. For clusters' centres these were tried, with `python -m benchmarks.clusters.fleets --data FOLDER --devices 6,10 --first-seed 500`.
The figures are means over its 13 undeclared fleets, both sizes and six seeds, on the third night.

| Centres | At home, % | Misplaced, % | Tests of the census |
| --- | --- | --- | --- |
| As they were | 95.8 | 1.42 | Pass |
| A lone fingerprint is pooled with its task's nearest | not run in full | | Nine depots with favourite labels no longer found their cluster |
| That, and noise wherever one device outweighs the rest | 95.6 | 1.56 | That one fails, and three more. A lone device's second task is found 97 times in 100, where 99 are asked |
| That noise, with no pooling | 95.4 | 1.53 | Not run |
| Pooling and noise, and noise on proposed fingerprints too | 95.2 | 1.98 | Not run |

We guessed that pooling would be free, since it makes a centre sharper, and the first averages agreed. But a mean over depots has no favourite labels, and those are what tells two labelling tasks apart.
Noise costs little on average. It falls on the smallest fleets, though, and mixed training cannot be undone.

**Chosen.** The centres stay as they were, in the coordinators' memory. The ledger has each with as much noise again, seeded by the centre so that no second draw can be averaged with it.
So the noise costs nothing until every coordinator has restarted, and never on the night that founds a cluster. After that it should cost about what the fourth row does.

Dropping a lone device's centre is not possible: a fleet of one needs a cluster, and later callers must be able to tell whether it is theirs.
