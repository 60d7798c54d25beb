"""Splits a device's queue of examples into *runs* of one task each, at the places where their sketches change."""

from collections.abc import Callable, Sequence
from itertools import groupby, pairwise
from typing import NamedTuple

import numpy as np

from fleettune.device.examples.encoding import Examples
from fleettune.device.training.wording import are_sorted, words_of
from fleettune.wire.fingerprint import SAME_FORM, TELLING

SHORTEST = 8
"""A change must show between so many examples on each side. It may then turn out to lie nearer the end."""
CERTAINTY = 20
"""How many variances a change must exceed. The best of a thousand cuts through one task reaches about 12."""
AT_A_SEAM = 10
"""By how many variances another place must beat the start of a file or batch: odds of 150 to 1."""
NEARBY = 64
"""The exact tokens are read of so many examples on each side of a cut."""

_Words = Callable[[slice], np.ndarray]


class Run(NamedTuple):
    start: int
    stop: int
    task: str
    """The name that the application gave it, or empty."""


def runs_of(forms_EF: np.ndarray, labels_E: np.ndarray, examples: Examples, tasks: Sequence[str]) -> list[Run]:
    """`tasks` has each example's name, or an empty one. Examples with a name are taken at the application's word.

    Copies in a row count as one example.
    """
    runs, start, digests_E = [], 0, np.array(examples.digests)
    for task, alike in groupby(tasks):
        stop = start + sum(1 for _ in alike)
        rows_E = start + np.flatnonzero(_is_new(digests_E[start:stop]))
        cuts = [] if task else _cuts_among(rows_E, forms_EF[rows_E], labels_E[rows_E], examples)
        runs += [Run(*ends, task) for ends in pairwise([start, *cuts, stop])]
        start = stop
    return runs


def sorted_stretches(runs: Sequence[Run], examples: Examples) -> dict[Run, Run]:
    """For each run that is one of several in a sorted stretch of a file or batch, that whole stretch.

    Sorting puts like examples in a row, so such a run is no fair sample of its task.
    """

    def sorted_source(run: Run) -> int | None:
        is_sorted = not run.task and are_sorted(examples.some(run.start, min(run.stop, run.start + NEARBY)))
        return examples.sources[run.start] if is_sorted else None

    stretches = [[*alike] for source, alike in groupby(runs if runs[1:] else (), sorted_source) if source is not None]
    return {run: Run(each[0].start, each[-1].stop, "") for each in stretches if each[1:] for run in each}


def _cuts_among(rows_E: np.ndarray, forms_EF: np.ndarray, labels_E: np.ndarray, examples: Examples) -> list[int]:
    """The sketches say that there is a change. One example may fit both sides, so the prompts' words help say where."""

    def words(some: slice) -> np.ndarray:
        return words_of([examples[row] for row in rows_E[some]])

    edges, is_seam_E = [0], _is_new(np.array([examples.sources[row] for row in rows_E]))
    for cut, stop in pairwise([*_changes(forms_EF, is_seam_E, words), len(rows_E)]):
        near = slice(max(edges[-1], cut - NEARBY), min(stop, cut + NEARBY))
        if _change_in(words_EW := words(near), is_seam_E[near], np.array([cut - near.start])):
            before = _change_in(np.hstack([forms_EF[near], words_EW]), is_seam_E[near], np.arange(1, len(words_EW)))
            edges.append(near.start + before if before else cut)
        elif _have_other_answers(labels_E[edges[-1] : cut], labels_E[cut:stop]):
            edges.append(cut)
    return rows_E[edges[1:]].tolist()


def _have_other_answers(*sides: np.ndarray) -> bool:
    """If not, a spell of one task's favourite labels may be all that has changed."""
    fewer_E, more_E = sorted(sides, key=len)
    return bool(np.sum(~np.isin(fewer_E, more_E)) >= min(SHORTEST, len(fewer_E) / 2))


def _is_new(values_E: np.ndarray) -> np.ndarray:
    return np.append(True, values_E[1:] != values_E[:-1])


def _changes(forms_EF: np.ndarray, is_seam_E: np.ndarray, words: _Words) -> list[int]:
    """Binary segmentation: cuts where the means of the two sides differ most surely, and again within each side.

    Another task in the middle hardly moves the mean of either side, so the oddest stretch is also tried by itself.
    """
    cuts, todo = [], [(0, len(forms_EF))]
    while todo:
        start, stop = todo.pop()
        within = forms_EF, is_seam_E, start, stop
        if cut := _cut(*within) or _cut_at_the_oddest(*within) or _cut_at_a_few(*within, words):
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
    widths = [TELLING << power for power in range(((stop - start) // TELLING).bit_length())]
    first, end = (start + row for row in _oddest(forms_EF[start:stop], widths))
    begins = _cut(forms_EF, is_seam_E, max(start, 2 * first - end), end)
    return begins if _cut(forms_EF, is_seam_E, first, min(stop, 2 * end - first)) - begins >= TELLING else 0


def _cut_at_a_few(forms_EF: np.ndarray, is_seam_E: np.ndarray, start: int, stop: int, words: _Words) -> int:
    """Likewise for a stretch of under `TELLING`. So few answers are often odd, so its prompts must differ too."""
    first, end = (start + row for row in _oddest(forms_EF[start:stop], [SHORTEST]))
    begins = _cut(forms_EF, is_seam_E, before := max(start, first - NEARBY), end)
    ends = _cut(forms_EF, is_seam_E, first, after := min(stop, end + NEARBY))
    if ends - begins < SHORTEST or min(begins - start, stop - ends) < TELLING:
        return 0
    sides = (slice(before, ends), begins), (slice(begins, after), ends)
    return begins * all(_change_in(words(near), is_seam_E[near], np.array([cut - near.start])) for near, cut in sides)


def _oddest(forms_EF: np.ndarray, widths: Sequence[int]) -> tuple[int, int]:
    sums_EF, found = np.cumsum(forms_EF - forms_EF.mean(axis=0, dtype=np.float32), axis=0), [(0.0, 0, 0)]
    for width in (each for each in widths if each < len(forms_EF)):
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
