"""Users' scenarios in any order, as one state machine. What the gate promises is checked after every step."""

from collections import defaultdict
from contextlib import suppress
from random import Random

import pytest

from fleettune.errors import UserError
from fleettune.ledger import records as r
from fleettune.ledger.releases import is_withdrawn
from tests.support.gate import OTHER, RIGHT, WRONG, Fleet

WORKS = [RIGHT] * 5 + [WRONG] * 2 + [OTHER, "chat:wrong"]


class Machine:
    def __init__(self, fleet: Fleet, seed: int) -> None:
        self.fleet, self.state, self.dice = fleet, fleet.state, Random(seed)
        self.offered: dict[str, set[str]] = defaultdict(set)
        self.numbers: dict[tuple[str, int], str] = {}
        self.releases: dict[str, int] = defaultdict(int)
        fleet.found(), fleet.found()

    def step(self) -> None:
        actions = {self.go_on: 9, self.train: 6, self.wake: 6, self.fetch: 3, self.wipe: 2, self.enroll: 0.3}
        actions |= {self.release: 1.5, self.roll_back: 0.6, self.retire: 0.2, self.found: 0.2, self.outage: 1}
        self.dice.choices([*actions], [*actions.values()])[0]()
        for name, cluster in self.state.clusters.items():
            assert cluster.released.number >= self.releases[name]
            self.releases[name] = cluster.released.number
            review = cluster.review_of(cluster.released)
            assert not review or review.outcome in ("released", "overruled"), "only the operator releases any other"
            for version in (cluster.head, *cluster.offers):
                assert self.numbers.setdefault((name, version.number), version.weights) == version.weights
            self.offered[name] |= {"", *(each.sha256 for each in self.serving(name).offers)}
            assert all(device.has(name) in self.offered[name] for device in self.fleet.devices.values())

    def serving(self, name: str):
        """A cluster that was retired into another offers that one's releases."""
        return self.state.clusters[self.state.serving(name)]

    def some_device(self) -> str:
        return self.dice.choice([*self.fleet.devices])

    def some_cluster(self) -> str:
        return self.dice.choice([*self.state.clusters])

    def go_on(self) -> None:
        fleet = self.fleet
        if measured := [name for name, each in self.state.clusters.items() if each.measuring]:
            voters = [each for each in fleet.devices.values() if self.dice.random() < 0.9 and fleet.view.servers]
            for device in voters:
                device.vote()
            fleet.review(self.dice.choice(measured))
        elif self.state.round.open:
            fleet.close()
        else:
            fleet.open()
            work, cluster = self.dice.choice(WORKS), self.dice.choice([*self.state.centres])
            for name in [each for each in fleet.devices if self.dice.random() < 0.8]:
                fleet.train_on(name, work, cluster)

    def train(self) -> None:
        if self.state.round.open:
            work, cluster = self.dice.choice(WORKS), self.dice.choice([*self.state.centres])
            self.fleet.train_on(self.some_device(), work, cluster, held=self.dice.choice([0, 4]))

    def wake(self) -> None:
        """It takes what is offered, unless that is worse, or it cannot tell. Only the operator makes it worse off."""
        device = self.fleet[self.some_device()]
        before = {name: (device.has(name), device.folder.version_of(name)) for name in self.state.clusters}
        device.wake()
        hello = device.hello()
        for name in device.adopting.subscription.followed(hello).intersection(hello.released):
            cluster, (had, number) = self.serving(name), before[name]
            offer, finding = cluster.offered_to(device.name), self.state.devices[device.name].adapters.get(name)
            assert device.folder.version_of(name) >= number
            if hello.open and 0 < number < offer.number < device.disk.notes.highest_version:
                continue  # it waits for the morning
            if device.has(name) != offer.sha256:
                assert finding.offered_sha256 == offer.sha256 and (finding.is_worse or not finding.examples)
                assert offer.weights != cluster.imposed and not is_withdrawn(self.state, device.has(name))
            elif had != offer.sha256 and not (cluster.ordered_in or cluster.trial):
                passed = {each.round for each in cluster.trusted_reviews}
                nights = [e for e in device.disk.held_back.nights if e.cluster == name and e.number in passed]
                works = [self.fleet.works[ids[0]] for night in nights for ids, _ in night.examples]
                assert not works or any(self.fleet.loss(offer.sha256, e) <= self.fleet.loss(had, e) for e in works)

    def fetch(self) -> None:
        device, name = self.fleet[self.some_device()], self.some_cluster()
        if self.serving(name).offered_to(device.name).number:
            had_none = not device.folder.version_of(name)
            assert (device.fetch(name).folder / "adapter_model.safetensors").exists()
            if had_none and device.has(name) != self.serving(name).offered_to(device.name).sha256:
                assert device.folder.memo().findings[name].is_worse, "a release is always in reach"

    def wipe(self) -> None:
        self.fleet.wipe(self.some_device())

    def enroll(self) -> None:
        self.fleet.enroll()

    def outage(self) -> None:
        self.fleet.set_split_servers(self.dice.random() < 0.7)

    def release(self) -> None:
        name = self.some_cluster()
        number = self.dice.choice([None, None, self.dice.choice(self.state.clusters[name].versions).number or None])
        with suppress(UserError):
            self.fleet.release(name, self.dice.choice([0.2, 0.5, 1, 1]), number)

    def roll_back(self) -> None:
        name = self.some_cluster()
        self.fleet.propose(r.Rollback(name, self.dice.choice(self.state.clusters[name].versions).number))

    def retire(self) -> None:
        if len(self.state.centres) > 1:
            name, into = self.dice.sample([*self.state.centres], 2)
            self.fleet.propose(r.Retire(name, "", into))

    def found(self) -> None:
        self.fleet.found(self.dice.choice([None, *self.state.centres]))


@pytest.mark.parametrize("seed", range(40))
def test_whatever_happens_devices_hold_only_releases_that_are_no_worse_and_numbers_only_rise(new_fleet, seed):
    machine = Machine(new_fleet(devices=4, approval=seed % 4 == 0), seed)
    for _ in range(200):
        machine.step()
    while not machine.state.reviewed:
        machine.go_on()
    assert not machine.fleet.breaches()
