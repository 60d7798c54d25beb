"""Chooses the cluster for each run of a device's examples, from their sketches without noise."""

import logging
from collections.abc import Sequence
from itertools import chain, compress, takewhile

import numpy as np

from fleettune.device.examples.encoding import Examples
from fleettune.device.training.gradient import Sketcher, label_directions, labels_of, repeats
from fleettune.device.training.likeness import Likeness
from fleettune.device.training.recent import KEPT
from fleettune.device.training.runs import SHORTEST, Run, odd_ending, runs_of, tasks_of
from fleettune.model.batch import Tokens
from fleettune.wire import fingerprint as wire
from fleettune.wire import fleet_pb2 as pb

log = logging.getLogger(__name__)

SAMPLE = 128
"""The examples of a run by which twins are told apart."""
AT_ONCE = 256
FAVOURED = 1 / 8
"""A run has favourite labels if its commonest answer is this share of it."""
FAVOURITE = 0.44
"""The cosine with a centre's labels that makes a label one of its favourites. Chance gives 0 ± 0.125."""
STOCK = 1 / 25
"""An answer that is this share of a run may be its depot's own."""
MORE_REPEATS = 0.04
"""Answers that repeat this much more than a centre's are not its. In all else, rare labels look like free text."""
BLIND = 0.04
"""The blur from which noise hides a centre's favourite labels."""
FAR = 2 * wire.SAME_FORM
NO_SKETCHES = np.zeros((0, wire.WIDTH), np.float32)
MOST_WAITS = 12
"""How often a run that fits no cluster waits for one to be founded. The count begins again when a centre is first
proposed for it. It then trains in the nearest, unless it is surely of another task."""


def nearest_cluster(likeness: Likeness, centres: pb.Centres) -> str:
    """Proposed centres do not count."""
    owned = [index for index, name in enumerate(centres.clusters) if name]
    return centres.clusters[owned[likeness.nearest([centres.centres[index] for index in owned])]]


def fits_no_cluster(likeness: Likeness, centres: pb.Centres, overlaps: Sequence[int] = ()) -> bool:
    named = set(centres.labels.values())
    reaches_C = np.array([wire.NEAR_DECLARED if name in named else FAR for name in centres.clusters])
    near = np.flatnonzero(likeness.could_be(centres.centres, reaches_C)).tolist()
    return not any(centres.clusters[index] for index in (*near, *overlaps))


def may_be_another_depot(likeness: Likeness, centres: pb.Centres, overlaps: Sequence[int]) -> bool:
    """Whether its labels could be those of a cluster that is too blurred to show an overlap."""
    if likeness.form_F[wire.REPEATS] < wire.LABELLED or any(centres.clusters[index] for index in overlaps):
        return False
    is_labelled_C = wire.decode_centres(centres.centres)[:, wire.REPEATS.start] > wire.LABELLED
    is_blind_C = is_labelled_C & (wire.blurs(centres.centres) > BLIND)
    return any(compress(centres.clusters, is_blind_C & likeness.could_be(centres.centres, np.array(FAR))))


def choose(sketcher: Sketcher, examples: Sequence[Tokens], centres: pb.Centres) -> str:
    pairing_P = sketcher.mean(examples)[wire.PAIRING]
    return nearest_cluster(Likeness(sketcher.forms(examples), pairing_P, len(examples)), centres)


def favouring(labels_L: np.ndarray, centres_CD: np.ndarray) -> list[int]:
    """The centres that favour any of these labels."""
    favoured_CH = centres_CD[:, wire.LABELS]
    is_favourite_LC = label_directions(labels_L) @ favoured_CH.T > FAVOURITE * np.linalg.norm(favoured_CH, axis=1)
    return np.flatnonzero(is_favourite_LC.any(axis=0)).tolist()


def like(rare_EF: np.ndarray, rest_E: np.ndarray, centres: Sequence[bytes]) -> list[int]:
    """The centres that could be the mean of the examples whose answers occur once: free text, beside stock answers.

    `rest_E` are the labels of all but the stock answers.
    """
    if len(rare_EF) < wire.TELLING:
        return []
    rare_EF, centres_CD = rare_EF.astype(np.float32), wire.decode_centres(centres)
    chance_C = rare_EF.var(axis=0).sum() / len(rare_EF) + wire.blurs(centres)
    apart_C = np.linalg.norm(centres_CD[:, wire.OWN_FORM] - rare_EF.mean(axis=0), axis=1)
    repeats_so_C = centres_CD[:, wire.REPEATS.start] > repeats(rest_E) / len(rest_E) - MORE_REPEATS
    return np.flatnonzero(repeats_so_C & (apart_C**2 - chance_C < wire.SAME_FORM**2)).tolist()


class Chooser:
    """Chooses clusters for one reading of the sources.

    `tasks` names each example's task, or is blank there. `earlier_ED` has the sketches of some that came before them.
    Any after the first `in_turn` were put off, so they are not the device's latest work.
    """

    def __init__(
        self,
        sketcher: Sketcher,
        examples: Examples,
        tasks: Sequence[str],
        earlier_ED: np.ndarray = NO_SKETCHES,
        in_turn: int | None = None,
    ) -> None:
        self._in_turn = in_turn or len(examples)
        self._sketcher, self._examples, self._tasks, self._earlier_ED = sketcher, examples, tasks, earlier_ED
        self._forms_EF = np.empty((len(examples), wire.OWN_FORM.stop), np.float16)
        self._labels_E = np.empty(len(examples), "<u8")
        for first in range(0, len(examples), AT_ONCE):
            some, rows = examples.some(first, first + AT_ONCE), slice(first, first + AT_ONCE)
            self._forms_EF[rows], self._labels_E[rows] = sketcher.forms(some), labels_of(some)
        self._runs = runs_of(self._forms_EF, tasks)
        self._waits = dict.fromkeys(self._runs, 0)
        self._proposed: set[Run] = set()
        self._unknown: set[str] = set()
        self._chosen_among = pb.Centres()
        self._chosen: dict[Run, str] = {}

    def sure_runs(self, more: Sequence[Tokens], tasks: Sequence[str]) -> dict[range, int]:
        """The runs that are surely of one task each, or else the longest, if these examples came after its own.

        Those of one task have the same number.
        """
        forms_EF = self._forms_EF[: self._in_turn]
        if more:
            forms_EF = np.vstack([forms_EF, self._sketcher.forms(more)], dtype=np.float16)
        *runs, last = runs_of(forms_EF, [*self._tasks[: self._in_turn], *tasks])
        runs.append(last if last.task else last._replace(stop=last.stop - odd_ending(forms_EF[last.start :])))
        sure = [run for run in runs if run.task or run.stop - run.start >= wire.TELLING]
        sure = sure or [max(runs, key=lambda run: run.stop - run.start)]
        return {range(run.start, run.stop): task for run, task in zip(sure, tasks_of(sure, forms_EF), strict=True)}

    def put_off_runs(self) -> list[range]:
        """Those that are long enough to tell."""
        spans = (range(max(run.start, self._in_turn), run.stop) for run in self._runs)
        return [span for span in spans if len(span) >= wire.TELLING]

    def latest_sketches(self, most: int) -> np.ndarray:
        """E x D, of its last examples. Each has its own form, and the rest of its run's mean."""
        first, parts = len(self._examples) - most, [NO_SKETCHES]
        for run in (run for run in self._runs if run.stop > first):
            start = max(first, run.start)
            parts.append(np.tile(self._sketcher.mean(self._examples.some(start, run.stop)), (run.stop - start, 1)))
            parts[-1][:, wire.OWN_FORM] = self._forms_EF[start : run.stop]
        return np.vstack(parts)

    def run_at(self, first: int) -> Run:
        """The run of that example. After the last example, the last run that is long enough to be the device's work."""
        if first >= len(self._examples):
            return max(self._runs[::-1], key=lambda run: min(min(run.stop, self._in_turn) - run.start, wire.TELLING))
        return next(run for run in self._runs if first < run.stop)

    def describe(self, request: pb.CheckInRequest, centres: pb.Centres, first: int) -> None:
        """Fills in the cluster for the examples from `first` on, and what the device sees of the centres."""
        run, request.grouping = self.run_at(first), centres.grouping
        if run.start > self.run_at(end := len(self._examples)).start:
            self.describe(at_the_end := pb.CheckInRequest(), centres, end)
            request.home = at_the_end.cluster
        if run.task in centres.labels:
            request.cluster = centres.labels[run.task]
            return
        if len(self._examples) < wire.TELLING:
            request.is_stray = not all(centres.clusters)
            self._describe_few(request, centres)
        elif any(centres.clusters):
            centres_CD, likeness = wire.decode_centres(centres.centres), self._likeness(run, first)
            request.cluster, own = nearest_cluster(likeness, centres), likeness.nearest(centres.centres)
            apart_C = np.linalg.norm(likeness.form_F - centres_CD[:, wire.FORM], axis=1)
            if sighting := self._sighting(run, own, centres.centres):
                request.sighting.CopyFrom(sighting)
            if not centres.clusters[own] and run not in self._proposed:
                self._proposed.add(run)
                self._waits[run] = 0
            request.is_stray = bool(not centres.clusters[own] or (sighting and apart_C[own] > FAR))
            # A few odd examples could found nothing, and would wait for ever.
            if sighting or run.start + wire.TELLING <= run.stop == len(self._examples):
                request.is_surely_stray = fits_no_cluster(likeness, centres, request.sighting.overlaps)
                request.is_stray |= request.is_surely_stray
            if sighting and likeness.form_F[wire.REPEATS] > centres_CD[own, wire.REPEATS] + wire.LABELLED:
                del request.sighting.overlaps[:]  # it is not that centre's, so it must not join it to another
            if sighting and not centres.clusters[own] and may_be_another_depot(likeness, centres, sighting.overlaps):
                request.ClearField("sighting")
        request.is_stray &= first < run.stop and self._waits[run] < MOST_WAITS
        request.is_surely_stray &= first < run.stop
        if run.task and request.cluster and run.task not in self._unknown:
            self._unknown.add(run.task)
            log.warning("No task is called %r, so its examples go to the nearest: see `fleettune task`.", run.task)

    def has_waited(self, first: int) -> int:
        self._waits[run := self.run_at(first)] += 1
        return self._waits[run]

    def in_the_way(self, centres: pb.Centres, first: int, has_more: bool = False) -> list[int]:
        """All the examples that are surely no cluster's, if any of them keeps others waiting, in memory or beyond."""
        runs, are_strays = [run for run in self._runs if first < run.stop], []
        for run in runs if len(runs) > 1 or has_more else ():
            self.describe(request := pb.CheckInRequest(), centres, max(first, run.start))
            are_strays.append(request.is_surely_stray)
        strays = compress(runs, are_strays) if has_more or are_strays != sorted(are_strays) else ()
        return [index for run in strays for index in range(max(first, run.start), run.stop)]

    def leg_stop(self, centres: pb.Centres, first: int, cluster: str) -> int:
        """Where a leg in that cluster must end, since the examples from there on are of another task."""
        run = self.run_at(first)

        def belongs(later: Run) -> bool:
            request = pb.CheckInRequest()
            self.describe(request, centres, later.start)
            return request.cluster == cluster and not (request.is_stray or request.is_surely_stray)

        following = (each for each in self._runs if run.stop <= each.start < first + 4 * wire.MOST_EXAMPLES)
        return max(each.stop for each in (run, *takewhile(belongs, following)))

    def for_other_clusters(self, centres: pb.Centres, first: int, cluster: str) -> int:
        """How many later examples will not draw on its allowance in that cluster."""
        return sum(run.stop - run.start for run in self._runs_for_others(centres, first, cluster))

    def for_cluster(self, centres: pb.Centres, first: int, cluster: str) -> np.ndarray:
        """The examples from that one on that will."""
        others = [range(run.start, run.stop) for run in self._runs_for_others(centres, first, cluster)]
        return np.setdiff1d(np.arange(first, len(self._examples)), [*chain(*others)])

    def _runs_for_others(self, centres: pb.Centres, first: int, cluster: str) -> list[Run]:
        if centres != self._chosen_among:
            self._chosen_among, self._chosen = centres, {}
        later = [run for run in self._runs if run.start > first]
        for run in (run for run in later if run not in self._chosen):
            self.describe(request := pb.CheckInRequest(), centres, run.start)
            self._chosen[run] = request.cluster
        return [run for run in later if self._chosen[run] not in ("", cluster)]

    def _describe_few(self, request: pb.CheckInRequest, centres: pb.Centres) -> None:
        if len(alike_ED := self._latest_alike()) < wire.TELLING:
            request.is_other_work = len(alike_ED) < len(self._earlier_ED) + len(self._examples)
        elif any(centres.clusters):
            request.cluster = nearest_cluster(likeness := Likeness.of_sketches(alike_ED), centres)
            request.is_surely_stray = fits_no_cluster(likeness, centres)

    def _latest_alike(self) -> np.ndarray:
        """E x D: a quiet day's sketches after the earlier ones, as far back as those are like them."""
        sketches_ED = np.vstack([self._earlier_ED, self.latest_sketches(len(self._examples))])
        return sketches_ED[runs_of(sketches_ED[:, wire.OWN_FORM], [""] * len(sketches_ED))[-1].start :][-KEPT:]

    def _sighting(self, run: Run, nearest: int, centres: Sequence[bytes]) -> pb.Sighting | None:
        """What a run says of the centres. None if it is no evidence: it is short, or has only one answer."""
        # The examples beside a change may be of the other task.
        start, stop = run.start + SHORTEST * (run.start > 0), run.stop - SHORTEST * (run.stop < len(self._examples))
        labels_E = self._labels_E[start : max(start, stop)][: wire.MOST_EXAMPLES]
        labels_L, firsts_L, counts_L = np.unique(labels_E, return_index=True, return_counts=True)
        if len(labels_E) < wire.TELLING or len(labels_L) == 1:
            return None
        if counts_L.max() < FAVOURED * len(labels_E):
            return pb.Sighting(nearest=nearest)
        rest_E = labels_E[np.isin(labels_E, labels_L[counts_L < max(2, STOCK * len(labels_E))])]
        alike = like(self._forms_EF[start + firsts_L[counts_L == 1]], rest_E, centres)
        return pb.Sighting(nearest=nearest, overlaps={*favouring(labels_L, wire.decode_centres(centres)), *alike})

    def _likeness(self, run: Run, first: int) -> Likeness:
        """The form is the whole run's. The pairing is that of the next examples, since no run ends where it changes."""
        if (
            len(self._runs) == 1
            and len(self._examples) < KEPT
            and len(alike_ED := self._latest_alike()) > len(self._examples)
        ):
            return Likeness.of_sketches(alike_ED)
        start = max(run.start, min(first, run.stop - SAMPLE))
        paired = self._examples.some(start, min(start + SAMPLE, run.stop))
        return Likeness(self._forms_EF[run.start : run.stop], self._sketcher.mean(paired)[wire.PAIRING], len(paired))
