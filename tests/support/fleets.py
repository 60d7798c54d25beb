"""Plays the clustering's nights without servers: the real device code, coordinator decisions and ledger rules."""

import zlib
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field

import numpy as np

from fleettune.coordinator.clusters import clustering
from fleettune.coordinator.clusters.fingerprints import Report
from fleettune.coordinator.clusters.regrouping import Regrouper
from fleettune.device.examples.encoding import Examples
from fleettune.device.training.choosing import NO_SKETCHES, Chooser
from fleettune.device.training.gradient import Sketcher
from fleettune.device.training.recent import KEPT
from fleettune.lab.workloads.fleet import Member, Scenario
from fleettune.lab.workloads.task import Task
from fleettune.lab.workloads.writer import gathered
from fleettune.ledger import records, rules
from fleettune.ledger.state import State
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.tokens import Encoder
from fleettune.wire import fingerprint as wire
from fleettune.wire import fleet_pb2 as pb

SKETCHER, ENCODER = Sketcher(BaseModel(SMALL_MODEL)), Encoder(SMALL_MODEL)

Day = list[tuple[str, object]]
"""A device's examples, each after its true task."""


def noised(examples: list, seed: int) -> bytes:
    noise_D = np.random.default_rng(seed).normal(0, wire.noise(len(examples)))
    return wire.encode(SKETCHER.total(examples, noise_D), len(examples))


def days_of(scenario: Scenario, tasks: dict[str, Task], night: int = 1) -> dict[str, Day]:
    days = {}
    for member in (Member(scenario, row) for row in range(scenario.devices)):
        day = member.day(night)
        truth = [day.first_task] * day.before + [day.last_task] * day.after
        days[member.id] = list(zip(truth, gathered(member, night, tasks), strict=False))
    return days


class SimulatedDevice:
    def __init__(self, day: Day, seed: int, earlier_ED: np.ndarray = NO_SKETCHES) -> None:
        self.examples, self.tasks, self.first, self._seed = Examples(), [], 0, seed
        for task, (prompt, completion) in day:
            if encoded := ENCODER.encode_example({"prompt": prompt, "completion": completion}):
                self.examples.add(encoded)
                self.tasks.append(task)
        self.chooser, self._fingerprints = Chooser(SKETCHER, self.examples, [""] * len(self.tasks), earlier_ED), {}

    def check_in(self, centres: pb.Centres) -> pb.CheckInRequest:
        run = self.chooser.run_at(self.first)
        if run not in self._fingerprints:
            examples = self.examples.some(run.start, min(run.stop, run.start + wire.MOST_EXAMPLES))
            self._fingerprints[run] = noised(examples, self._seed + run.start)
        self.chooser.describe(request := pb.CheckInRequest(fingerprint=self._fingerprints[run]), centres, self.first)
        return request


@dataclass
class Night:
    trained: Counter[tuple[str, str]] = field(default_factory=Counter)
    """Examples, by their task and the cluster that they were trained in."""
    homes: dict[str, tuple[str, str]] = field(default_factory=dict)
    """The task of each device's last example, and the cluster that it ended in."""
    unplaced: set[str] = field(default_factory=set)
    """The devices whose examples wait for more."""

    def largest(self, task: str) -> str:
        return Counter(home for own, home in self.homes.values() if own == task).most_common(1)[0][0]

    @property
    def together(self) -> float:
        """The share of devices that are in their task's largest cluster. One that waits is in none."""
        largest = {task: self.largest(task) for task in {task for task, _ in self.homes.values()}}
        placed = sum(largest[task] == home for task, home in self.homes.values())
        return placed / len(self.homes.keys() | self.unplaced)

    @property
    def misplaced(self) -> float:
        """The share of examples that were trained in a cluster which is mostly another task's."""
        mostly = {cluster: task for (task, cluster), _ in reversed(self.trained.most_common())}
        return sum(count for (task, home), count in self.trained.items() if mostly[home] != task) / self.trained.total()


class Fleet:
    """In each turn, every device that has examples left checks in, and either waits or trains a leg."""

    def __init__(self, discovers: bool = True) -> None:
        self.state, self.reports, self.regrouper = State(), dict[str, Report](), Regrouper(discovers)
        self.sketches, self._discovers = dict[str, np.ndarray](), discovers

    def write(self, record: records.AnyRecord) -> None:
        verdict = rules.apply(self.state, self.state.sequence + 1, 0, records.Envelope(record, 0, 0))
        assert not isinstance(verdict, rules.Rejected), verdict

    def regroup(self) -> bool:
        if record := self.regrouper.next_record(self.state, self.reports):
            self.write(record)
        return bool(record)

    def begin_night(self, names: Iterable[str]) -> None:
        if self.state.round.open:
            self.write(records.CloseRound(self.state.round.number, ""))
        self.write(records.Enroll(list(names)))
        self.write(records.OpenRound(self.state.round.number + 1, 3600))

    def night(self, days: dict[str, Day]) -> Night:
        self.begin_night(days)
        state, night, number = self.state, Night(), self.state.round.number
        earlier = {name: self.sketches.get(name, NO_SKETCHES) for name in days}
        devices = {
            name: SimulatedDevice(day, zlib.crc32(f"{name} {number}".encode()), earlier[name])
            for name, day in days.items()
        }
        for name, device in devices.items():
            self.sketches[name] = np.vstack([earlier[name], device.chooser.latest_sketches(KEPT)])[-KEPT:]
        while devices := {name: each for name, each in devices.items() if each.first < len(each.tasks)}:
            centres = clustering.centres_message(state)
            for name, device in devices.items():
                self.reports[name] = Report.of(request := device.check_in(centres))
                request.is_surely_stray &= self._discovers
                if request.is_stray:
                    device.chooser.has_waited(device.first)
                elif cluster := clustering.cluster_for(request, state.centres, state.devices[name].cluster):
                    self.write(records.BacklogReport(name, number, "", 0, cluster))
                    stop = device.chooser.leg_stop(centres, device.first, cluster)
                    night.trained.update((task, cluster) for task in device.tasks[device.first : stop])
                    night.homes[name], device.first = (device.tasks[stop - 1], cluster), stop
                elif state.centres:
                    night.unplaced.add(name)
                    device.first = len(device.tasks)
            self.regroup()
        return night
