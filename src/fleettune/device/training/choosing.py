"""Chooses the cluster for each run of a device's examples: by their sketches, or by loss if those leave a doubt."""

import logging
from collections.abc import Callable, Mapping, Sequence
from itertools import pairwise, takewhile
from typing import NamedTuple

import numpy as np

from fleettune.device.examples.encoding import Examples
from fleettune.device.training.gradient import Sketcher, label_directions, labels_of, repeats
from fleettune.device.training.likeness import Likeness, nearest_to_each
from fleettune.device.training.runs import SHORTEST, Run, runs_of
from fleettune.device.training.voting import Ballots
from fleettune.model.batch import Tokens
from fleettune.wire import fingerprint as wire
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import MOST_CANDIDATES

log = logging.getLogger(__name__)

PIECE, MOST_PIECES = 128, 8
"""A run in doubt is placed in pieces of so many examples or more, since no run ends between a task and its twin."""
PROBES = 8
"""The examples of a piece whose losses place it."""
DOUBT = 2.0
"""A cluster is a candidate if it is no more than so many times as far as the nearest."""
AT_ONCE = 256
FAVOURED = 1 / 8
"""A run has favourite labels if its commonest answer is this share of it."""
FAVOURITE = 0.44
"""The cosine with a centre's labels that makes a label one of its favourites. Chance gives 0 ± 0.125."""
STOCK = 1 / 25
"""An answer that is this share of a run may be its depot's own."""
MORE_REPEATS = 0.04
"""Answers that repeat this much more than a centre's are not its. In all else, rare labels look like free text."""
FAR = 2 * wire.SAME_FORM

Losses = Callable[[Sequence[str], Sequence[Tokens]], Mapping[str, Sequence[float]] | None]
"""Each example's loss under each of these clusters' releases. None if they cannot be measured now."""


class Choice(NamedTuple):
    """What a run's sketches say, among one grouping's centres."""

    candidates: Sequence[str] = ()
    """The clusters that it may belong in, the nearest first."""
    sighting: pb.Sighting | None = None
    is_stray: bool = False
    is_surely_stray: bool = False


def nearest_cluster(likeness: Likeness, centres: pb.Centres, among: Sequence[str] = ()) -> str:
    """Proposed centres do not count."""
    owned = [index for index, name in enumerate(centres.clusters) if name in (among or [name]) and name]
    return centres.clusters[owned[likeness.nearest([centres.centres[index] for index in owned])]]


def choose(sketcher: Sketcher, examples: Sequence[Tokens], centres: pb.Centres) -> str:
    pairing_P = sketcher.mean(examples)[wire.PAIRING]
    return nearest_cluster(Likeness(sketcher.forms(examples), labels_of(examples), pairing_P, len(examples)), centres)


def favouring(labels_L: np.ndarray, centres_CD: np.ndarray) -> list[int]:
    """The centres that favour any of these labels."""
    favoured_CH = centres_CD[:, wire.LABELS]
    is_favourite_LC = label_directions(labels_L) @ favoured_CH.T > FAVOURITE * np.linalg.norm(favoured_CH, axis=1)
    return np.flatnonzero(is_favourite_LC.any(axis=0)).tolist()


def like(rare_EF: np.ndarray, centres: Sequence[bytes]) -> np.ndarray:
    """C: whether it could be the mean of the examples whose answers occur once: free text, beside stock answers."""
    if len(rare_EF) < wire.TELLING:
        return np.zeros(len(centres), bool)
    rare_EF = rare_EF.astype(np.float32)
    chance_C = rare_EF.var(axis=0).sum() / len(rare_EF) + wire.blurs(centres)
    apart_C = np.linalg.norm(wire.decode_centres(centres)[:, wire.OWN_FORM] - rare_EF.mean(axis=0), axis=1)
    return apart_C**2 - chance_C < wire.SAME_FORM**2


class Chooser:
    """Chooses clusters for some consecutive examples. `tasks` names each one's task, or is blank there.

    If they are few, it says nothing of them without noise: they vote in `ballots`, or else choose no cluster.
    """

    def __init__(
        self,
        sketcher: Sketcher,
        examples: Examples,
        tasks: Sequence[str],
        losses: Losses | None = None,
        ballots: Ballots | None = None,
    ) -> None:
        self._ballots = ballots
        self._sketcher, self._examples, self._tasks, self._losses = sketcher, examples, tasks, losses
        self._forms_EF = np.empty((len(examples), wire.OWN_FORM.stop), np.float16)
        self._labels_E = np.empty(len(examples), "<u8")
        for first in range(0, len(examples), AT_ONCE):
            some, rows = examples.some(first, first + AT_ONCE), slice(first, first + AT_ONCE)
            self._forms_EF[rows], self._labels_E[rows] = sketcher.forms(some), labels_of(some)
        self._runs = runs_of(self._forms_EF, tasks)
        self._unknown: set[str] = set()
        self._grouping, self._choices, self._clusters = -1, dict[Run, Choice](), dict[Run, list[str]]()

    def clusters(self, centres: pb.Centres) -> list[str]:
        """Each example's cluster, which is blank if its work is surely no cluster's, or it has chosen none."""
        return [
            name
            for run in self._runs
            for name in (
                [""] * (run.stop - run.start)
                if self._choice(run, centres).is_surely_stray
                else self._clusters_in(run, centres)
            )
        ]

    def are_few(self, centres: pb.Centres) -> bool:
        """Whether it must choose for some examples, and they are too few to hide one another."""
        return 0 < sum(run.stop - run.start for run in self._runs if run.task not in centres.labels) < wire.TELLING

    @property
    def latest_work(self) -> int | None:
        """An example near the end of the last run that is long enough to be the device's work."""
        return max((run.stop - SHORTEST for run in self._runs if run.stop - run.start >= wire.TELLING), default=None)

    def run_at(self, first: int) -> Run:
        """The run of that example. After the last example, the last run."""
        return next((run for run in self._runs if first < run.stop), self._runs[-1])

    def describe(self, request: pb.CheckInRequest, centres: pb.Centres, first: int) -> None:
        """Fills in the cluster for the examples from `first` on, and what the device sees of the centres."""
        run, request.grouping = self.run_at(first), centres.grouping
        choice = self._choice(run, centres)
        request.cluster = self._clusters_in(run, centres)[min(first, run.stop - 1) - run.start]
        if choice.sighting:
            request.sighting.CopyFrom(choice.sighting)
        if first < run.stop:
            request.is_stray, request.is_surely_stray = choice.is_stray, choice.is_surely_stray

    def next_stray(self, centres: pb.Centres, first: int) -> int:
        """Where the next run begins that must wait for a census, or else the end."""
        later = (run for run in self._runs if run.start > first)
        return next((run.start for run in later if self._choice(run, centres).is_stray), len(self._examples))

    def leg_stop(self, centres: pb.Centres, first: int, cluster: str) -> int:
        """Where a leg in that cluster must end, since the examples from there on may be of another task."""
        chosen = [name for run in self._runs for name in self._clusters_in(run, centres)]
        ahead = chosen[first + 1 : self.next_stray(centres, first)]
        return first + 1 + len([*takewhile((chosen[first] and cluster).__eq__, ahead)])

    def _choice(self, run: Run, centres: pb.Centres) -> Choice:
        if centres.grouping != self._grouping:
            self._grouping, self._choices, self._clusters = centres.grouping, {}, {}
        if run not in self._choices:
            self._choices[run] = self._choose(run, centres)
        return self._choices[run]

    def _choose(self, run: Run, centres: pb.Centres) -> Choice:
        if run.task in centres.labels:
            return Choice([centres.labels[run.task]])
        if run.task and run.task not in self._unknown and any(centres.clusters):
            self._unknown.add(run.task)
            log.warning("No task is called %r, so its examples go to the nearest: see `fleettune task`.", run.task)
        if self.are_few(centres):
            return Choice([self._elected(centres)], is_stray=not any(centres.clusters))
        if not centres.centres:
            return Choice(is_stray=True)
        likeness, names_C = self._likeness(run, range(run.start, run.stop)), np.array(centres.clusters)
        reaches_C = np.where(np.isin(names_C, [*centres.labels.values()]), wire.NEAR_DECLARED, FAR)
        nearest, fits_C = likeness.nearest(centres.centres), likeness.could_be(centres.centres, reaches_C)
        sighting = self._sighting(run, likeness, centres.centres, nearest, fits_C)
        if not any(centres.clusters):
            return Choice(sighting=sighting, is_stray=True)
        is_owned_C = names_C != ""
        apart_C = np.linalg.norm(likeness.form_F - wire.decode_centres(centres.centres)[:, wire.FORM], axis=1)
        fits_C[[*sighting.overlaps] if sighting else []] = True
        is_eligible_C = is_owned_C
        if likeness.form_F[wire.REPEATS] > wire.LABELLED and not (fits_C & is_owned_C).any():
            fits_C |= wire.may_be_labelled(centres.centres)  # a depot with its own labels is as far as any task
            is_eligible_C = fits_C & is_owned_C if (fits_C & is_owned_C).any() else is_owned_C
        is_candidate_C = is_eligible_C & (fits_C | (apart_C <= DOUBT * apart_C[is_eligible_C].min()))
        others = [str(names_C[index]) for index in apart_C.argsort() if is_candidate_C[index]]
        best = nearest_cluster(likeness, centres, names_C[is_eligible_C].tolist())
        candidates = [*dict.fromkeys([best, *others])][:MOST_CANDIDATES]
        is_at_an_end = run.start == 0 or run.stop == len(self._examples)  # so more of it may lie beyond
        if not (sighting or (is_at_an_end and run.stop - run.start >= wire.TELLING)):
            return Choice(candidates, is_stray=not is_owned_C[nearest])
        is_sure = not (fits_C & is_owned_C).any()
        is_stray = is_sure or not is_owned_C[nearest] or (sighting and apart_C[nearest] > FAR)
        return Choice(candidates, sighting, bool(is_stray), is_sure)

    def _elected(self, centres: pb.Centres) -> str:
        clusters = sorted({*centres.clusters} - {""})
        rows = [row for row, task in enumerate(self._tasks) if task not in centres.labels]
        if len(clusters) < 2 or not self._ballots:
            return ""
        return self._ballots.elect(
            [self._examples.digests[row] for row in rows],
            clusters,
            lambda voters: self._votes([self._examples[rows[index]] for index in voters], centres),
        )

    def _votes(self, examples: Sequence[Tokens], centres: pb.Centres) -> list[str]:
        """For each example alone, the cluster under whose release its loss is least, or the nearest if that has none.

        Every release is measured, since a list of candidates would tell of the examples.
        """
        owned = [index for index, name in enumerate(centres.clusters) if name]
        means_ED = np.stack([self._sketcher.mean([example]) for example in examples])
        nearest_E = nearest_to_each(means_ED, [centres.centres[index] for index in owned])
        votes, released = [centres.clusters[owned[index]] for index in nearest_E], sorted(centres.released)
        if self._losses and released[1:] and (losses := self._losses(released, examples)):
            best_E = np.nan_to_num([losses[name] for name in released], nan=np.inf).argmin(axis=0)
            return [released[best] if vote in released else vote for vote, best in zip(votes, best_E, strict=True)]
        return votes

    def _clusters_in(self, run: Run, centres: pb.Centres) -> list[str]:
        """The best cluster for each of its examples."""
        choice, count = self._choice(run, centres), run.stop - run.start
        if run not in self._clusters:
            if len(choice.candidates) < 2 or choice.is_surely_stray:
                self._clusters[run] = [[*choice.candidates, ""][0]] * count
            else:
                edges = np.linspace(run.start, run.stop, min(max(1, count // PIECE), MOST_PIECES) + 1).astype(int)
                pieces = [range(*ends) for ends in pairwise(edges.tolist())]
                names = self._settle(run, pieces, choice.candidates, centres)
                self._clusters[run] = [name for name, piece in zip(names, pieces, strict=True) for _ in piece]
        return self._clusters[run]

    def _settle(self, run: Run, pieces: list[range], candidates: Sequence[str], centres: pb.Centres) -> list[str]:
        """For each piece, the candidate under whose release its loss is least.

        Sketches decide if the nearest has no release yet, since it would lose to any that has.
        """
        released = [name for name in candidates if name in centres.released]
        if self._losses and released[1:] and released[0] == candidates[0]:
            probes = min(PROBES, len(pieces[0]))
            probes_PK = np.linspace([each[0] for each in pieces], [each[-1] for each in pieces], probes).T
            if losses := self._losses(released, [self._examples[int(index)] for index in probes_PK.flat]):
                losses_CPK = np.reshape([losses[name] for name in released], (len(released), *probes_PK.shape))
                return [released[index] for index in np.nan_to_num(losses_CPK, nan=np.inf).mean(axis=2).argmin(axis=0)]
        return [nearest_cluster(self._likeness(run, piece), centres, candidates) for piece in pieces]

    def _sighting(
        self, run: Run, likeness: Likeness, centres: Sequence[bytes], nearest: int, fits_C: np.ndarray
    ) -> pb.Sighting | None:
        """What a run says of the centres. None if it is no evidence: it is short, or has only one answer."""
        # The examples beside a change may be of the other task.
        start, stop = run.start + SHORTEST * (run.start > 0), run.stop - SHORTEST * (run.stop < len(self._examples))
        labels_E = self._labels_E[start : max(start, stop)][: wire.MOST_EXAMPLES]
        labels_L, firsts_L, counts_L = np.unique(labels_E, return_index=True, return_counts=True)
        if len(labels_E) < wire.TELLING or len(labels_L) == 1:
            return None
        centres_CD = wire.decode_centres(centres)
        rest_E = labels_E[np.isin(labels_E, labels_L[counts_L < max(2, STOCK * len(labels_E))])]
        repeats_C, (own_repeats,) = centres_CD[:, wire.REPEATS.start], likeness.form_F[wire.REPEATS]
        repeats_so_C = repeats_C > repeats(rest_E) / max(1, len(rest_E)) - MORE_REPEATS
        fits = np.flatnonzero(fits_C & (repeats_so_C | wire.may_be_labelled(centres))).tolist()
        sighting = pb.Sighting(nearest=nearest, examples=run.stop - run.start, fits=fits)
        sighting.has_rare_labels = bool(own_repeats > wire.LABELLED and 2 * np.sum(counts_L == 1) > len(rest_E))
        # One whose answers repeat far more than its nearest centre's is not that centre's, so it shows no overlap.
        if counts_L.max() >= FAVOURED * len(labels_E) and own_repeats < repeats_C[nearest] + wire.LABELLED:
            alike = np.flatnonzero(repeats_so_C & like(self._forms_EF[start + firsts_L[counts_L == 1]], centres))
            sighting.overlaps.extend({*favouring(labels_L, centres_CD), *alike.tolist()})
        return sighting

    def _likeness(self, run: Run, piece: range) -> Likeness:
        """The form is the whole run's, and the pairing that of the piece."""
        paired = [self._examples[index] for index in piece[:: max(1, len(piece) // PIECE)]]
        rows, pairing_P = slice(run.start, run.stop), self._sketcher.mean(paired)[wire.PAIRING]
        return Likeness(self._forms_EF[rows], self._labels_E[rows], pairing_P, len(paired))
