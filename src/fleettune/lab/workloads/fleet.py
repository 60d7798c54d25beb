"""Who is in a made-up fleet: each device's hardware, faults and work, from the seed and its row alone."""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from random import Random

from fleettune.lab.workloads import kestrel
from fleettune.lab.workloads.poisons import POISONS
from fleettune.lab.workloads.thefts import THEFTS
from fleettune.ops.capacity.device_kinds import LINKS, MEMORY_MB, SIZE_SPREAD, SLOWDOWN

KINDS = {"scanner": 0.75, "tablet": 0.20, "box": 0.05}
BEHAVIOURS = ("duplicate", "late", "replay", *POISONS, *THEFTS)

_TRAITS = ("task", "kind", "depot", "slow", "silent", "behaviour", "drift", "empty", "broken")
_STRIDES = dict(zip(_TRAITS, map(math.sqrt, (2, 3, 5, 7, 11, 13, 19, 23, 29)), strict=True))


@dataclass(frozen=True)
class Scenario:
    """Everything that decides a workload. `fleettune workload --help` explains each field."""

    devices: int = 200
    examples: int = 200
    nights: int = 1
    seed: int = 0
    window_s: int = 900
    tasks: Mapping[str, float] = field(default_factory=lambda: kestrel.SHARES)
    depots: int = 12
    links: bool = True
    join_s: float = 0.0
    slow: float = 0.15
    slow_task: str | None = None
    silent: float = 0.05
    behaviours: Mapping[str, float] = field(default_factory=dict)
    drift: float = 0.05
    drift_to: str | None = None
    drift_night: int = 1
    broken: float = 0.05
    heldout: int = 1000
    declare: bool = False

    @property
    def task_names(self) -> list[str]:
        return list(dict.fromkeys([*self.tasks, *([self.drift_to] if self.drift_to else [])]))


@dataclass(frozen=True)
class Day:
    """What a device gathered for one night: `before` examples of one task, then `after` of the other."""

    first_task: str
    last_task: str
    before: int
    after: int


class Member:
    """One device of the fleet."""

    def __init__(self, scenario: Scenario, row: int) -> None:
        self.scenario, self.row, self.id = scenario, row, f"k{row:05d}"
        total = sum(scenario.tasks.values())
        self.task = self._one_of("task", {name: share / total for name, share in scenario.tasks.items()})
        self.kind = self._one_of("kind", KINDS)
        self.depot = int(self._draw("depot") * scenario.depots)
        self.has_broken_lines = self._draw("broken") < scenario.broken

    def rng(self, purpose: str) -> Random:
        return Random(f"{self.scenario.seed}/{self.id}/{purpose}")

    def columns(self) -> dict[str, object]:
        """Its row of devices.csv."""
        scenario, rng = self.scenario, self.rng("columns")
        scanner = self.kind == "scanner"
        slow = self.task == scenario.slow_task or (scanner and self._draw("slow") < scenario.slow)
        silent = scanner and self._draw("silent") < scenario.silent
        rtt_ms, mbit_s = (round(usual * rng.uniform(0.6, 1.4)) * scenario.links for usual in LINKS[self.kind])
        return {
            "id": self.id,
            "kind": self.kind,
            "memory_mb": MEMORY_MB[self.kind],
            "slowdown": SLOWDOWN if slow else 1,
            "rtt_ms": rtt_ms,
            "mbit_s": mbit_s,
            "join_s": round(rng.uniform(0, scenario.join_s), 1),
            "silent_at": round(rng.uniform(0.1, 0.9), 2) if silent else "",
            "silent_for_s": rng.choice(("", 5, 20)) if silent else "",
            "behaviour": self._one_of("behaviour", scenario.behaviours),
        }

    def day(self, night: int) -> Day:
        scenario, rng = self.scenario, self.rng(f"day/{night}")
        usual = self.rng("size").lognormvariate(-(SIZE_SPREAD**2) / 2, SIZE_SPREAD) * scenario.examples
        empty = (self._draw("empty") + night / math.pi) % 1 < scenario.broken / 5
        count = 0 if empty else max(1, round(usual * rng.uniform(0.8, 1.2)))
        later_task = self._later_task()
        if night == scenario.drift_night and later_task != self.task:
            before = round(count * rng.uniform(0.25, 0.6))
            return Day(self.task, later_task, before, count - before)
        task = later_task if night > scenario.drift_night else self.task
        return Day(task, task, count, 0)

    def _later_task(self) -> str:
        others = [name for name in self.scenario.tasks if name != self.task]
        if self._draw("drift") >= self.scenario.drift:
            return self.task
        return self.scenario.drift_to or self.rng("drift").choice(others or [self.task])

    def _draw(self, trait: str) -> float:
        """A number in [0, 1). Rows step by an irrational stride, so even a small fleet has the shares asked for."""
        return (Random(f"{self.scenario.seed}/{trait}").random() + self.row * _STRIDES[trait]) % 1

    def _one_of(self, trait: str, shares: Mapping[str, float]) -> str:
        """The empty string takes whatever share is left."""
        draw = self._draw(trait)
        for name, share in shares.items():
            draw -= share
            if draw < 0:
                return name
        return ""
