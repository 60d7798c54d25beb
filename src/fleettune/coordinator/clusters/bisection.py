"""Splits a group of fingerprints in two, recursively, while the sides differ by more than noise can explain.

A fingerprint's *form* says what the examples look like, and its *pairing* which prompts get which answers. *Twins* are
tasks of the same form and different pairings.
"""

import math
from collections.abc import Iterator
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from fleettune.wire.fingerprint import (
    FORM,
    LABELS,
    PAIRING,
    PROMPTS,
    SAME_FORM,
    Points,
    principal_axes,
    squared_distances,
)

FAR_FORM = 0.18
"""Large groups are split beyond `SAME_FORM`. Small ones may be depots of one task, so they must be this far apart."""
OTHER_PAIRING = 0.055
"""The least distance in pairing between twins. Measured: 0.08 or more for twins, up to 0.04 for depots of one task."""
LEAST_PAIRING = 0.035
"""A pairing weaker than this may point away from another by chance."""
OTHER_PROMPTS = 0.09
"""Groups whose prompts differ this much always differ in pairing too, so that does not make them twins."""
SAMPLING = 1.0
"""The variance of one example's vector within its task, over all of a part's values."""
HABITS = 0.003
"""How far each value strays from one device to the next, however many examples they have."""
PAIRING_MARGIN = 0.9
"""A cut by pairing must pass this share of the most evidence that noise could give. A cut by form must pass all of
it."""
MOST_DISPERSION = 2.0
"""Twins form two tight groups. Depots that differ only in their own names form one wider cloud, which is not split."""
TWINS_LABELS = (0.05, 0.22)
"""The length of the labels of 64 and of 3 equally likely answers. Beyond these, depots' pairings oppose by chance."""
FEWEST_TWINS = 12
"""The fewest devices on each side of twins. With four, noise parted one task as often as real twins."""
AXES, SEEDS, REFINEMENTS = 3, 4, 6


def mean_of(group: Points, part: slice | None = None) -> np.ndarray:
    if part is None:
        return np.hstack([mean_of(group, part) for part in (FORM, LABELS, PROMPTS, PAIRING)])
    weights_N = _precisions(group, part)
    return weights_N @ group.means_ND[:, part] / weights_N.sum()


def blur_of(group: Points) -> float:
    """The square of the distance in form that noise is expected to put between `mean_of` it and the truth."""
    return _width(FORM) / float(_precisions(group, FORM).sum())


def divide(group: Points, fewest: int, most: int) -> list[Points]:
    """Divides by form into at most `most` pieces. A cut leaves at least `fewest` devices on each side."""
    done: list[Points] = []
    todo = [group]
    while todo and len(done) + len(todo) < most:
        piece = todo.pop(0)
        if cuts := [cut for cut in _cuts(piece, FORM, fewest) if cut.parts_forms()]:
            todo += max(cuts, key=lambda cut: cut.evidence(FORM))
        else:
            done.append(piece)
    return done + todo


def twins(group: Points) -> list[Points]:
    """The group, or its two sides if they give the same prompts other answers."""
    if len(group) < 2 * FEWEST_TWINS or not _may_be_twins(group):
        return [group]
    # Centring on noised means adds to the pairing's noise, by a different amount on each device. So it is measured.
    strays_N = np.sqrt(np.mean((group.means_ND[:, PAIRING] - mean_of(group, PAIRING)) ** 2, axis=1))
    excess_N = np.maximum(strays_N * np.sqrt(_precisions(group, PAIRING)), 1)
    if np.mean(excess_N**2) > MOST_DISPERSION:
        return [group]
    measured = replace(group, noise_ND=group.noise_ND.copy())
    measured.noise_ND[:, PAIRING] *= excess_N[:, None]
    cuts = [cut for cut in _cuts(measured, PAIRING, FEWEST_TWINS) if cut.parts_twins()]
    return list(max(cuts, key=lambda cut: cut.evidence(PAIRING))) if cuts else [group]


def _may_be_twins(group: Points) -> bool:
    labels_H = mean_of(group, LABELS)
    square = labels_H @ labels_H - _width(LABELS) / _precisions(group, LABELS).sum()
    return bool(TWINS_LABELS[0] ** 2 < square < TWINS_LABELS[1] ** 2)


class _Bisection(NamedTuple):
    one: Points
    other: Points

    def evidence(self, part: slice) -> float:
        """The square of the sides' distance, in units of its noise."""
        return float(np.sum((mean_of(self.one, part) - mean_of(self.other, part)) ** 2)) / self._variance(part)

    def is_beyond_luck(self, part: slice) -> bool:
        return (
            self.evidence(part)
            > (PAIRING_MARGIN if part == PAIRING else 1) * (math.sqrt(_width(part)) + math.sqrt(self._search())) ** 2
        )

    def distance(self, part: slice) -> float:
        """The distance between the sides, corrected for noise and for having picked the best of many cuts."""
        excess = self.evidence(part) - _width(part) - self._search() / 2
        return math.sqrt(max(excess, 0) * self._variance(part))

    def parts_forms(self) -> bool:
        return self.distance(FORM) > min(SAME_FORM * math.sqrt(1 + 16 / min(map(len, self))), FAR_FORM)

    def parts_twins(self) -> bool:
        """Both sides pair their answers with their prompts, about as strongly, and in opposite ways."""
        one_D, other_D = means = [mean_of(side, PAIRING) for side in self]
        noises = [_width(PAIRING) / _precisions(side, PAIRING).sum() for side in self]
        weaker, stronger = sorted(mean_D @ mean_D - noise for mean_D, noise in zip(means, noises, strict=True))
        is_opposed = weaker > max(stronger / 5, LEAST_PAIRING**2) and one_D @ other_D < 0
        is_alike_otherwise = self.distance(PROMPTS) < OTHER_PROMPTS and self.distance(FORM) < SAME_FORM
        return is_opposed and self.distance(PAIRING) > OTHER_PAIRING and is_alike_otherwise

    def _search(self) -> float:
        """Twice the logarithm of the number of such cuts, or the bound from the top singular value if that is less."""
        count, fewer = sum(map(len, self)), min(map(len, self))
        return min(count, 2 * fewer * math.log(math.e * count / fewer))

    def _variance(self, part: slice) -> float:
        return float(sum(1 / _precisions(side, part).sum() for side in self))


def _precisions(group: Points, part: slice) -> np.ndarray:
    return 1 / (group.noise_ND[:, part.start] ** 2 + SAMPLING / _width(part) / group.examples_N + HABITS**2)


def _width(part: slice) -> int:
    return part.stop - part.start


def _cuts(group: Points, part: slice, fewest: int) -> Iterator[_Bisection]:
    """Two-means from several starts: across the widest axes for large tasks, and around outliers for rare ones."""
    if len(group) < 2 * fewest:
        return
    weights_N, centred_ND = _precisions(group, part), group.means_ND[:, part] - mean_of(group, part)
    scaled_ND = centred_ND * np.sqrt(weights_N)[:, None]
    starts = list((centred_ND @ principal_axes(scaled_ND, AXES)).T > 0)
    oddness_N = np.vecdot(scaled_ND, scaled_ND)
    for _ in range(SEEDS):
        seed_D = centred_ND[oddness_N.argmax()]
        starts.append(centred_ND @ seed_D > seed_D @ seed_D / 3)
        oddness_N[starts[-1]] = 0
    for cut_N in starts:
        for _ in range(REFINEMENTS):
            sides_2N = np.stack([cut_N, ~cut_N]) * weights_N
            means_2D = sides_2N @ centred_ND / np.maximum(sides_2N.sum(axis=1, keepdims=True), 1e-9)
            cut_N = squared_distances(centred_ND, means_2D).argmin(axis=1) == 0
        if fewest <= cut_N.sum() <= len(group) - fewest:
            cut = _Bisection(group[cut_N], group[~cut_N])
            if cut.is_beyond_luck(part):
                yield cut
