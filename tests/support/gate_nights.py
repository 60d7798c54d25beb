"""Seeded nights of `gate.py`'s fleet, on the losses of real versions, with slow and absent voters.

`benchmarks.quality.marked_nights` recorded the losses. A replayed verdict does not change the later versions.
"""

import asyncio
import math
from pathlib import Path
from random import Random
from typing import NamedTuple

import numpy as np

from fleettune.coordinator.settings import Settings
from fleettune.device.examples.held_back import how_many
from fleettune.model.votes import TOLERANCE, badness
from tests.support.gate import Fleet
from tests.support.gate_voting import ABSENT, Voter, vote_until_the_verdicts

RECORDED = sorted((Path(__file__).parents[2] / "benchmarks/results/marked-nights").glob("*.npz"))
FEWEST, MOST = 3, 40
SLOW_SHARE, IDLE_SHARE, TROUBLED_NIGHTS = 0.15, 0.2, 0.3
UNTRAINED = 1000.0
"""The base model's losses were not recorded, so no night is held for being worse than it."""


class Night(NamedTuple):
    task: str
    devices: int
    kind: str
    """`sound`, or whose answers were swapped: the `depot`'s or `everybody`'s."""
    is_ruined: bool
    """Whether those answers have made it worse than the release, on all the unseen examples of that work. After nights
    that waited, the release may be so old that they have not."""
    all_answer: bool
    outcome: str


class RecordedFleet(Fleet):
    """Half of these have a depot with work of its own, which is over a twentieth of the fleet, and at most half."""

    def __init__(self, folder: Path, runner: asyncio.Runner, seed: int, held_back: int | None = None) -> None:
        self.random = Random(seed)
        size = round(math.exp(self.random.uniform(math.log(FEWEST), math.log(MOST))))
        super().__init__(folder, runner, devices=size)
        self.task, self.recorded = RECORDED[seed % len(RECORDED)].stem, dict(np.load(RECORDED[seed % len(RECORDED)]))
        in_depot = self.random.randint(size // 20 + 1, size // 2) if self.random.random() < 0.5 else 0
        self.depot = [*self.devices][:in_depot]
        usual = self.random.choice([60, 160, 400])
        self.examples = {name: round(usual * self.random.lognormvariate(-0.25, 0.7)) for name in self.devices}
        self.most_held_back = Settings(held_back=held_back).most_held_back(is_small_fleet=size < 40)
        self.losses: dict[str, np.ndarray] = {}
        """By the version's hash."""

    def loss(self, sha256: str, work: str) -> float:
        """Swapped answers were not marked. The ruined version is taken to do as well on them as the last sound one
        does on the right answers, and the other way round."""
        if not sha256:
            return UNTRAINED
        example, _, answers = work.partition(":")
        if answers == "wrong":
            ruined, sound = [*self.losses][-1], [*self.losses][-2]
            sha256 = sound if sha256 == ruined else ruined
        return float(self.losses[sha256][int(example)])

    def nights(self) -> list[Night]:
        """Runs a first night, which is left out, one to six more sound ones, and a ruined one."""
        sound = self.random.randint(2, len(self.recorded["depot"]))
        self._night("sound", 0)
        nights = [self._night("sound", index) for index in range(1, sound)]
        return [*nights, self._night("depot" if self.depot else "everybody", sound - 1)]

    def _night(self, kind: str, index: int) -> Night:
        voters = {name: self._answering() for name in self.devices}
        unheard = self._unheard(kind) if index else []
        voters |= {name: self.random.choice([ABSENT, voters[name]._replace(vote_at=math.inf)]) for name in unheard}
        swapped = {"sound": [], "depot": self.depot, "everybody": [*self.devices]}[kind]
        self.open()
        for name in self.devices:
            may_rest = index and name not in swapped and name != "d0"
            if may_rest and voters[name] == ABSENT and self.random.random() < 0.5:
                continue  # it is off all night
            if may_rest and self.random.random() < IDLE_SHARE:
                self.report_backlog(name, 0, measures=True)
            else:
                self._train(name, "wrong" if name in swapped else "right")
        self.close()
        self.losses[self.c1.head.sha256] = self.recorded[kind][index]
        is_ruined = kind != "sound" and self._is_worse_for(swapped[0])
        vote_until_the_verdicts(self, voters)
        return Night(self.task, len(self.devices), kind, is_ruined, not unheard, self.c1.reviews[-1].name)

    def _work_of(self, name: str) -> range:
        common = int(self.recorded["common"])
        return range(common, len(self.recorded["tokens"])) if name in self.depot else range(common)

    def _is_worse_for(self, name: str) -> bool:
        new_E, released_E = (self.losses[each.sha256][self._work_of(name)] for each in (self.c1.head, self.c1.baseline))
        return bool(np.mean(badness(new_E) - badness(released_E), dtype=float) > TOLERANCE)

    def _answering(self) -> Voter:
        ticket_at = self.random.randint(1, 20)
        takes_s = self.random.randint(30, 200) if self.random.random() < SLOW_SHARE else self.random.randint(1, 5)
        return Voter(ticket_at, ticket_at + takes_s)

    def _unheard(self, kind: str) -> list[str]:
        """On half of the nights that ruin the depot, none of its devices votes."""
        if kind == "depot" and self.random.random() < 0.5:
            return self.depot
        if self.random.random() < TROUBLED_NIGHTS:
            return self.random.sample([*self.devices], self.random.randint(1, 1 + len(self.devices) // 4))
        return []

    def _train(self, name: str, answers: str) -> None:
        held, own = how_many(self.examples[name], self.most_held_back), self._work_of(name)
        self.train_on(name, f"any:{answers}", held=held)
        self.works[len(self.works) - held :] = [f"{each}:{answers}" for each in self.random.sample(own, held)]
