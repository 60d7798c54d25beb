"""Plays the clustering's nights without servers: the real device code, coordinator decisions and ledger rules."""

import math
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import cached_property
from itertools import accumulate, pairwise
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory, mkdtemp
from typing import NamedTuple

import numpy as np

from fleettune.coordinator.clusters import clustering
from fleettune.coordinator.clusters.fingerprints import Report, Sighting
from fleettune.coordinator.clusters.regrouping import Regrouper
from fleettune.device.examples.encoding import Examples
from fleettune.device.training import voting
from fleettune.device.training.answer_record import AnswerRecord
from fleettune.device.training.choosing import Chooser, Losses
from fleettune.device.training.gradient import Sketcher
from fleettune.lab.workloads.fleet import Member, Scenario
from fleettune.lab.workloads.task import Task
from fleettune.lab.workloads.writer import gathered
from fleettune.ledger import records, rules
from fleettune.ledger.state import State
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.tokens import Encoder
from fleettune.ops.operator.task_samples import Sample
from fleettune.wire import fingerprint as wire
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason

Day = list[tuple[str, object]]
"""A device's examples, each after its true task."""


class Model(NamedTuple):
    sketcher: Sketcher
    encoder: Encoder


SKETCHER, ENCODER = SMALL = Model(Sketcher(BaseModel(SMALL_MODEL)), Encoder(SMALL_MODEL))
_DISKS = TemporaryDirectory()


def noised(examples: list, seed: int, model: Model = SMALL) -> bytes:
    noise_D = np.random.default_rng(seed).normal(0, wire.noise(len(examples)))
    return wire.encode(model.sketcher.total(examples, noise_D), len(examples))


def declaration(
    state: State,
    label: str,
    pairs: list,
    cluster: str | None = None,
    model: Model = SMALL,
    has_all_labels: bool | None = None,
) -> records.Declare:
    """As `fleettune task` makes it."""
    sample = Sample.of(Examples.of(pairs, model.encoder), model.sketcher, model.encoder, has_all_labels)
    centre = wire.encode_centre(sample.mean_D)
    return records.Declare(state.grouping, label, centre, cluster, answer_set=sample.answer_set)


def desks(count: int) -> list[tuple[str, str]]:
    return [(f"Box {n} arrived wet. Desk?", ("drying room", "claims desk", "spill bay")[n % 3]) for n in range(count)]


def days_of(scenario: Scenario, tasks: dict[str, Task], night: int = 1) -> dict[str, Day]:
    days = {}
    for member in (Member(scenario, row) for row in range(scenario.devices)):
        day = member.day(night)
        truth = [day.first_task] * day.before + [day.last_task] * day.after
        days[member.id] = list(zip(truth, gathered(member, night, tasks), strict=False))
    return days


class SeededBallots:
    """One day's vote, with noise that is the same in every run."""

    def __init__(self, seed: int) -> None:
        self._dice, self._winner = Random(seed), ""

    def elect(self, digests: Sequence[int], clusters: Sequence[str], votes: Callable) -> str:
        if not self._winner and len(digests) >= voting.FEWEST_VOTERS:
            self._winner = voting.winner(votes(range(len(digests))), clusters, self._dice)
        return self._winner


class SimulatedDevice:
    def __init__(
        self,
        day: Day,
        seed: int,
        losses: Losses | None = None,
        model: Model = SMALL,
        record: AnswerRecord | None = None,
    ) -> None:
        self.record = record
        self.examples, self.tasks, self.first, self._seed, self._model = Examples(), [], 0, seed, model
        self.day: Day = []
        for task, (prompt, completion) in day:
            if encoded := model.encoder.encode_example({"prompt": prompt, "completion": completion}):
                self.examples.add(encoded)
                self.tasks.append(task)
                self.day.append((task, (prompt, completion)))
        unnamed = [""] * len(self.tasks)
        self.chooser = Chooser(
            model.sketcher, self.examples, unnamed, losses, SeededBallots(seed), lambda: model.encoder, record
        )
        self._fingerprints, self.waited = {}, set()

    def check_in(self, centres: pb.Centres) -> pb.CheckInRequest:
        run = self.chooser.run_at(self.first)
        if run.stop - run.start < wire.TELLING:
            self._fingerprints[run] = wire.BLANK
        elif run not in self._fingerprints:
            examples = self.examples.some(run.start, min(run.stop, run.start + wire.MOST_EXAMPLES))
            self._fingerprints[run] = noised(examples, self._seed + run.start, self._model)
        backlog = pb.Backlog(position=self.first, total=len(self.tasks))
        request = pb.CheckInRequest(fingerprint=self._fingerprints[run], backlog=backlog, has_waited=run in self.waited)
        self.chooser.describe(request, centres, self.first)
        return request


@dataclass
class Night:
    trained: Counter[tuple[str, str]] = field(default_factory=Counter)
    """Examples, by their task and the cluster that they were trained in."""
    homes: dict[str, tuple[str, str]] = field(default_factory=dict)
    """The task of each device's last example, and the cluster that it ended in."""
    unplaced: dict[str, Day] = field(default_factory=dict)
    """The examples that devices keep, since they fit no cluster."""
    examples: dict[str, list] = field(default_factory=lambda: defaultdict(list))
    """What each cluster trained, as tokens."""

    def largest(self, task: str) -> str:
        return Counter(home for own, home in self.homes.values() if own == task).most_common(1)[0][0]

    @property
    def together(self) -> float:
        """The share of devices that are in their task's largest cluster. One that waits is in none."""
        largest = {task: self.largest(task) for task in {task for task, _ in self.homes.values()}}
        placed = sum(largest[task] == home for task, home in self.homes.values())
        return placed / len(self.homes.keys() | self.unplaced.keys())

    @property
    def misplaced(self) -> float:
        """The share of examples that were trained in a cluster which is mostly another task's."""
        mostly = {cluster: task for (task, cluster), _ in reversed(self.trained.most_common())}
        return sum(count for (task, home), count in self.trained.items() if mostly[home] != task) / self.trained.total()


class Fleet:
    """In each turn, every device that has examples left checks in, and either waits or trains a leg.

    With `losses`, every cluster that has been trained in counts as having a release from the next night on.
    """

    def __init__(
        self,
        discovers: bool | None = True,
        losses: Losses | None = None,
        model: Model = SMALL,
        any_labels: bool | None = None,
    ) -> None:
        """As in the other rigs, a fleet that sets `discover_tasks` takes any labels unless told otherwise."""
        self._any_labels = discovers is not None if any_labels is None else any_labels
        self.state, self.reports, self.regrouper = State(), dict[str, Report](), Regrouper(discovers)
        self._discovers, self._losses, self._model, self.released = discovers, losses, model, set[str]()

    def record_of(self, name: str) -> AnswerRecord:
        """That device's, for one night."""
        return AnswerRecord(self._disks / name, self.state.devices[name].old_release_clusters)

    def wipe(self, name: str) -> None:
        (self._disks / name).unlink(missing_ok=True)

    @cached_property
    def _disks(self) -> Path:
        return Path(mkdtemp(dir=_DISKS.name))

    def write(self, record: records.AnyRecord) -> None:
        verdict = rules.apply(self.state, self.state.sequence + 1, 0, records.Envelope(record, 0, 0))
        assert not isinstance(verdict, rules.Rejected), verdict

    def regroup(self) -> bool:
        """One step of a census. Any stray that has not been heard is taken to be gone."""
        record = self.regrouper.next_record(self.state, self.reports, 0)
        if not record and self.regrouper.census:
            record = self.regrouper.next_record(self.state, self.reports, math.inf)
        if record:
            self.write(record)
        return bool(record)

    def stray(self, name: str, fingerprint: bytes) -> None:
        """A device asks for a census."""
        self.write(records.BacklogReport(name, self.state.round.number, "", 200, None, is_stray=True))
        self.reports[name] = Report(fingerprint, self.state.grouping, is_stray=True)

    def claim(self, fingerprints: dict[str, bytes]) -> None:
        """A census of these devices, each of which swears that only the proposal nearest to it is of its task."""
        self.write(records.Enroll(list(fingerprints)))
        for name, fingerprint in fingerprints.items():
            self.stray(name, fingerprint)
        self.regroup()
        centres_CD = wire.decode_centres(centre for _, centre in self.state.all_centres)
        for name, fingerprint in fingerprints.items():
            apart_C = np.linalg.norm((centres_CD - wire.decode([fingerprint]).means_ND)[:, wire.FORM], axis=1)
            sighting = Sighting(int(apart_C.argmin()), 512, wire.encode_evidence(np.where(apart_C < 0.2, 99, -99)))
            self.reports[name] = Report(fingerprint, self.state.grouping, sighting, is_stray=True)
        self.regroup()

    def begin_night(self, names: Iterable[str]) -> None:
        if self.state.round.open:
            self.write(records.CloseRound(self.state.round.number, ""))
        self.write(records.Enroll(list(names)))
        self.write(records.OpenRound(self.state.round.number + 1, 3600))

    def night(self, days: dict[str, Day], waves: Sequence[int] = ()) -> Night:
        """The first devices call in `waves` of these sizes, each of which finishes before the next is switched on."""
        self.begin_night(days)
        night, number = Night(), self.state.round.number
        seeds = {name: zlib.crc32(f"{name} {number}".encode()) for name in days}
        devices = [
            (name, SimulatedDevice(day, seeds[name], self._losses, self._model, self.record_of(name)))
            for name, day in days.items()
        ]
        for start, stop in pairwise([0, *accumulate(waves), len(devices)]):
            while calling := [(name, each) for name, each in devices[start:stop] if each.first < len(each.tasks)]:
                for name, device in calling:
                    centres = clustering.centres_message(self.state, self._any_labels)
                    centres.released.extend(self.released & {*centres.clusters} if self._losses else ())
                    self._check_in(name, device, centres, night)
                self.regroup()
        self.released |= night.examples.keys()
        return night

    def _check_in(self, name: str, device: SimulatedDevice, centres: pb.Centres, night: Night) -> None:
        state, request, run = self.state, device.check_in(centres), device.chooser.run_at(device.first)
        self.reports[name] = Report.of(request, state.grouping)
        if self._discovers is False:
            request.is_stray = request.is_surely_stray = False
        if clustering.must_declare(state, self._discovers):
            request.is_surely_stray |= not state.centres
        elif clustering.why_wait(request, state.devices[name], state, False, 0):
            if run not in device.waited:
                self.write(records.BacklogReport(name, state.round.number, "", 0, None, is_stray=True))
            device.waited.add(run)
            return
        cluster = clustering.cluster_for(request, state, state.devices[name].cluster)
        excuse = Reason.FITS_NO_CLUSTER if request.is_surely_stray else None
        self.write(records.BacklogReport(name, state.round.number, "", 0, cluster, excuse))
        if not cluster:
            night.unplaced.setdefault(name, []).extend(device.day[device.first : run.stop])
            device.first = run.stop
            return
        stop = device.chooser.leg_stop(centres, device.first, cluster)
        for tied in device.chooser.tied_answers(centres):
            device.record.tie(*tied)
        device.record.note_trained(cluster, device.chooser.labels_E[device.first : stop], centres)
        night.trained.update((task, cluster) for task in device.tasks[device.first : stop])
        night.examples[cluster] += device.examples.some(device.first, stop)
        night.homes[name], device.first = (device.tasks[stop - 1], cluster), stop
