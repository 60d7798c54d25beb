"""Chooses the cluster for each run of a device's examples, from their sketches without noise."""

import logging
from collections.abc import Sequence
from itertools import takewhile

import numpy as np

from fleettune.device.examples.encoding import Examples
from fleettune.device.training.gradient import Sketcher
from fleettune.device.training.runs import Run, runs_of
from fleettune.model.batch import Tokens
from fleettune.wire import fingerprint as wire
from fleettune.wire import fleet_pb2 as pb

log = logging.getLogger(__name__)

SAMPLE = 64
"""The examples of a run by which twins are told apart."""
AT_ONCE = 256
TYPICAL = 0.9
"""An example is typical of another centre if it lies this far along the way from its own centre to that one."""
RARE = 0.005
"""The share of a run's examples that must be typical of a centre, for the run to overlap with it."""
FAR = 2 * wire.SAME_FORM
MOST_WAITS = 12
"""How often a run that fits no cluster waits for one to be founded, before it trains in the nearest."""


def nearest_cluster(mean_D: np.ndarray, centres: pb.Centres) -> str:
    """Proposed centres do not count."""
    owned = [index for index, name in enumerate(centres.clusters) if name]
    return centres.clusters[owned[wire.nearest(mean_D[None], wire.decode_centres(centres.centres)[owned])[0]]]


def choose(sketcher: Sketcher, examples: Sequence[Tokens], centres: pb.Centres) -> str:
    return nearest_cluster(sketcher.mean(examples), centres)


def overlaps(forms_EF: np.ndarray, centres_CF: np.ndarray, own: int) -> list[int]:
    """The other centres of which some of these examples are typical. A twin has the same form, so it is never one."""
    ways_CF = centres_CF - centres_CF[own]
    is_typical_EC = (forms_EF - centres_CF[own]) @ ways_CF.T > TYPICAL * np.vecdot(ways_CF, ways_CF)
    return np.flatnonzero(is_typical_EC.mean(axis=0) >= RARE).tolist()


class Chooser:
    """For one reading of the device's sources. `tasks` has the application's name for each example's task, if any."""

    def __init__(self, sketcher: Sketcher, examples: Examples, tasks: Sequence[str]) -> None:
        self._sketcher, self._examples = sketcher, examples
        self._forms_EF = np.empty((len(examples), wire.FORM.stop), np.float16)
        for first in range(0, len(examples), AT_ONCE):
            self._forms_EF[first : first + AT_ONCE] = sketcher.forms(examples.some(first, first + AT_ONCE))
        self._runs = runs_of(self._forms_EF, tasks)
        self._waits = dict.fromkeys(self._runs, 0)
        self._unknown: set[str] = set()

    def run_at(self, first: int) -> Run:
        """The run of that example. After the last example, the last run."""
        return next((run for run in self._runs if first < run.stop), self._runs[-1])

    def describe(self, request: pb.CheckInRequest, centres: pb.Centres, first: int) -> None:
        """Fills in the cluster for the examples from `first` on, and what the device sees of the centres."""
        run = self.run_at(first)
        if len(self._examples) < wire.TELLING and not run.task:
            return
        request.grouping = centres.grouping
        if not any(centres.clusters):
            return
        request.cluster = self._cluster(run, first, centres)
        if run.task in centres.labels or run.stop - run.start < wire.TELLING:
            return
        centres_CD, mean_D = wire.decode_centres(centres.centres), self._mean(run, first)
        own = request.sighting.nearest = int(wire.nearest(mean_D[None], centres_CD)[0])
        forms_EF = self._forms_EF[run.start : run.stop][: wire.MOST_EXAMPLES]
        request.sighting.overlaps[:] = overlaps(forms_EF, centres_CD[:, wire.FORM], own)
        fits = centres.clusters[own] and np.linalg.norm((mean_D - centres_CD[own])[wire.FORM]) < FAR
        request.is_stray = not fits and first < run.stop and self._waits[run] < MOST_WAITS

    def has_waited(self, first: int) -> None:
        self._waits[self.run_at(first)] += 1

    def leg_stop(self, centres: pb.Centres, first: int, cluster: str) -> int:
        """Where a leg in that cluster must end, since the examples from there on are of another task."""
        run = self.run_at(first)

        def belongs(later: Run) -> bool:
            request = pb.CheckInRequest()
            self.describe(request, centres, later.start)
            return request.cluster == cluster and not request.is_stray

        following = (each for each in self._runs if run.stop <= each.start < first + 4 * wire.MOST_EXAMPLES)
        return max(each.stop for each in (run, *takewhile(belongs, following)))

    def _cluster(self, run: Run, first: int, centres: pb.Centres) -> str:
        if run.task in centres.labels:
            return centres.labels[run.task]
        if run.task and run.task not in self._unknown:
            self._unknown.add(run.task)
            log.warning("No task is called %r, so its examples go to the nearest: see `fleettune task`.", run.task)
        return nearest_cluster(self._mean(run, first), centres)

    def _mean(self, run: Run, first: int) -> np.ndarray:
        """The form is the whole run's. The pairing is that of the next examples, since no run ends where it changes."""
        start = max(run.start, min(first, run.stop - SAMPLE))
        mean_D = self._sketcher.mean(self._examples.some(start, min(start + SAMPLE, run.stop)))
        mean_D[wire.FORM] = self._forms_EF[run.start : run.stop].mean(axis=0, dtype=np.float32)
        return mean_D
