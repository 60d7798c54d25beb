"""Splits a device's queue of examples into *runs* of one task each, at the places where their sketches change."""

from collections.abc import Sequence
from itertools import groupby, pairwise
from typing import NamedTuple

import numpy as np

from fleettune.wire.fingerprint import SAME_FORM, TELLING

SHORTEST = 8
"""A change must show between so many examples on each side. It may then turn out to lie nearer the end."""
CERTAINTY = 20
"""How many variances a change must exceed. The best of a thousand cuts through one task reaches about 12."""
AT_A_SEAM = 10
"""By how many variances another place must beat the start of a file or batch: odds of 150 to 1."""


class Run(NamedTuple):
    start: int
    stop: int
    task: str
    """The name that the application gave it, or empty."""


def runs_of(forms_EF: np.ndarray, tasks: Sequence[str], digests_E: np.ndarray, sources_E: np.ndarray) -> list[Run]:
    """`tasks` has each example's name, or an empty one. Examples with a name are taken at the application's word.

    Copies in a row count as one example.
    """
    runs, start = [], 0
    for task, alike in groupby(tasks):
        stop = start + sum(1 for _ in alike)
        rows_E = start + np.flatnonzero(_is_new(digests_E[start:stop]))
        cuts = [] if task else rows_E[_changes(forms_EF[rows_E], _is_new(sources_E[rows_E]))].tolist()
        runs += [Run(*ends, task) for ends in pairwise([start, *cuts, stop])]
        start = stop
    return runs


def _is_new(values_E: np.ndarray) -> np.ndarray:
    return np.append(True, values_E[1:] != values_E[:-1])


def _changes(forms_EF: np.ndarray, is_seam_E: np.ndarray) -> list[int]:
    """Binary segmentation: cuts where the means of the two sides differ most surely, and again within each side.

    Another task in the middle hardly moves the mean of either side, so the oddest stretch is also tried by itself.
    """
    cuts, todo = [], [(0, len(forms_EF))]
    while todo:
        start, stop = todo.pop()
        if cut := _cut(forms_EF, is_seam_E, start, stop) or _cut_at_the_oddest(forms_EF, is_seam_E, start, stop):
            cuts.append(cut)
            todo += [(start, cut), (cut, stop)]
    return sorted(cuts)


def _cut(forms_EF: np.ndarray, is_seam_E: np.ndarray, start: int, stop: int) -> int:
    """Where the surest change between these rows is, or 0 if there is none."""
    some_EF, last = forms_EF[start:stop], stop - start - SHORTEST
    if not (before := _change_in(some_EF, is_seam_E[start:stop], np.arange(SHORTEST, last + 1))):
        return 0
    nearer_an_end_K = np.arange(1 if before == SHORTEST else before, len(some_EF) if before == last else before + 1)
    return start + (_change_in(some_EF, is_seam_E[start:stop], nearer_an_end_K) or before)


def _cut_at_the_oddest(forms_EF: np.ndarray, is_seam_E: np.ndarray, start: int, stop: int) -> int:
    """Where the stretch that is least like the whole begins, or 0. Some stretch is odd by luck, so it must differ from
    as many examples before it, and from as many after."""
    first, end = (start + row for row in _oddest(forms_EF[start:stop]))
    begins = _cut(forms_EF, is_seam_E, max(start, 2 * first - end), end)
    return begins if _cut(forms_EF, is_seam_E, first, min(stop, 2 * end - first)) - begins >= TELLING else 0


def _oddest(forms_EF: np.ndarray) -> tuple[int, int]:
    sums_EF, found = np.cumsum(forms_EF - forms_EF.mean(axis=0, dtype=np.float32), axis=0), [(0.0, 0, 0)]
    for width in (TELLING << power for power in range(((len(forms_EF) - 1) // TELLING).bit_length())):
        oddness_K = np.square(sums_EF[width:] - sums_EF[:-width]).sum(axis=1) / width
        first = 1 + int(oddness_K.argmax())
        found.append((oddness_K.max(), first, first + width))
    return max(found)[1:]


def _change_in(forms_EF: np.ndarray, is_seam_E: np.ndarray, befores_K: np.ndarray) -> int:
    """Which of these numbers of examples comes before the surest change, or 0 if there is none."""
    if not len(befores_K):
        return 0
    forms_EF = forms_EF - forms_EF.mean(axis=0, dtype=np.float32)
    count, sums_KF = len(forms_EF), np.cumsum(forms_EF, axis=0)[befores_K - 1]
    evidence_K = np.vecdot(sums_KF, sums_KF) * count / (befores_K * (count - befores_K))
    before = int(befores_K[evidence_K.argmax()])
    sides = forms_EF[:before], forms_EF[before:]
    change_F = sides[0].mean(axis=0) - sides[1].mean(axis=0)
    if (distance := np.linalg.norm(change_F)) < SAME_FORM:
        return 0
    for side_EF in sides:
        side_EF -= side_EF.mean(axis=0)
    variance = np.mean((forms_EF @ change_F / distance) ** 2)
    if evidence_K.max() <= np.vecdot(forms_EF, forms_EF).mean() + CERTAINTY * variance:
        return 0
    return int(befores_K[(evidence_K + AT_A_SEAM * variance * is_seam_E[befores_K]).argmax()])
