"""Proposes centres for the strays to weigh. Pure functions."""

from collections.abc import Iterable

import numpy as np

from fleettune.coordinator.clusters.bisection import blur_of, divide, mean_of
from fleettune.wire import fingerprint as wire
from fleettune.wire.fingerprint import Points

MOST_CENTRES, MOST_PROPOSED = 48, 40
SAMPLE = 5000
"""Devices that one census looks at."""
LEAST_SHARE = 0.015
"""The fleet's least share for a centre or a cluster. A new task's 3% pass, and 1% that collude do not."""
SMALL_FLEET = 10
"""In one of up to so many devices, each may found a cluster alone."""


def quorum(fleet_size: float) -> int:
    return max(2, int(LEAST_SHARE * fleet_size) + 1)


def propose(fingerprints: Iterable[bytes]) -> list[bytes]:
    """The means of the groups that differ by more than noise, and then the sharpest single fingerprints.

    Noise can hide from the coordinator that a group has two tasks. Their devices can tell, so each chooses a
    fingerprint of its own task instead. The order of the fingerprints does not matter.
    """
    strays = distinct(fingerprints)
    singles = (strays[np.array([row])] for row in np.argsort(-strays.examples_N, kind="stable")[:MOST_PROPOSED])
    groups = (group for kind in kinds_of(strays) for group in divide(kind, 1, MOST_PROPOSED // 3))
    return [*dict.fromkeys(map(centre_of, [*groups, *singles]))][:MOST_PROPOSED]


def kinds_of(points: Points) -> list[Points]:
    """Those whose answers seem to be labels, and those whose answers seem to be free text, if there are any."""
    is_labelled_N = points.means_ND[:, wire.REPEATS.start] > wire.LABELLED
    return [kind for kind in (points[is_labelled_N], points[~is_labelled_N]) if len(kind)]


def distinct(fingerprints: Iterable[bytes]) -> Points:
    """A sample of them. Equal ones share their noise, as those of cloned devices do, and so count once."""
    ordered = sorted(set(fingerprints))
    return wire.decode([ordered[index] for index in np.random.default_rng(0).permutation(len(ordered))[:SAMPLE]])


def centre_of(group: Points) -> bytes:
    return wire.encode_centre(mean_of(group), blur_of(group))
