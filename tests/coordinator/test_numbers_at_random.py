"""Whatever happens in whatever order, a device can have its release, and the numbers that it is handed only rise."""

import asyncio
from collections import defaultdict
from random import Random
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from fleettune.coordinator.releases.adapter_downloads import AdapterDownloads
from fleettune.ledger import records as r
from fleettune.ledger.review import Review
from fleettune.ledger.serving import is_offered, served_by
from fleettune.wire import fleet_pb2 as pb
from tests.coordinator.test_rejoining import join_again
from tests.support.scripted import Script


class RandomFleet(Script):
    """No device tells what it has had, as none could after a lost disk."""

    def __init__(self, seed: int, runner: asyncio.Runner) -> None:
        super().__init__({})
        self.dice, self.runner = Random(seed), runner
        self.had: dict[str, int] = defaultdict(int)
        self.had_unasked: dict[str, int] = defaultdict(int)
        """Less what only an application can fetch: a release while verdicts are awaited."""
        self.trained_on: dict[str, int] = defaultdict(int)
        self.had_on_lost_disks: dict[str, int] = defaultdict(int)
        self.releases: dict[str, tuple[int, str]] = {}
        self.downloads = AdapterDownloads(Mock(), Mock(state=self.state), AsyncMock(side_effect=self.state.devices.get))
        self.enroll(), self.enroll(), self.found(), self.found()

    def propose(self, record: r.AnyRecord) -> list:
        is_version = isinstance(record, r.Publish)  # whose name must end in a hash
        return super().propose(replace(record, weights=f"{self.state.number:064}") if is_version else record)

    def step(self) -> None:
        actions = {self.go_on: 8, self.work: 14, self.take_a_ticket: 2, self.fetch: 4, self.wipe: 3, self.enroll: 0.5}
        actions |= {self.roll_back: 0.7, self.release: 0.7, self.retire: 0.3, self.add_a_task: 0.4}
        self.dice.choices([*actions], [*actions.values()])[0]()
        for name, cluster in self.state.clusters.items():
            now = cluster.released.number, cluster.released.weights
            assert now == self.releases.get(name, now) or now[0] > self.releases[name][0], name
            self.releases[name] = now

    def some_device(self) -> str:
        return self.dice.choice([*self.kinds])

    def some_cluster(self) -> str:
        return self.dice.choice([*self.state.clusters])

    def offer(self, device: str, cluster: str) -> int:
        return self.runner.run(self.downloads.fetch(device, pb.AdapterRequest(cluster=cluster))).version

    def go_on(self) -> None:
        if measured := [name for name, each in self.state.clusters.items() if each.measuring]:
            name = self.dice.choice(measured)
            head, outcome = self.state.clusters[name].head, self.dice.choice(["released", "held", "unmeasured"])
            self.propose(
                r.Reviewed(Review(name, self.state.round.number, head.number, head.weights, outcome, "", 0, {}))
            )
        else:
            self.close() if self.state.round.open else self.open()
        if self.state.reviewed:
            for device in self.kinds:
                self.check_reach(device, self.trained_on[device])

    def check_reach(self, device: str, floor: int) -> None:
        for name in {*self.state.centres, served_by(self.state, device)} - {None}:
            cluster = self.state.clusters[name]
            relies_on_it = name == self.state.devices[device].uses or device in cluster.served
            if cluster.released.number and (
                is_offered(self.state, device, cluster) or (relies_on_it and cluster.has_own_release)
            ):
                assert self.offer(device, name) >= max(1, floor, self.had_on_lost_disks[device]), (device, name)

    def take_a_ticket(self):
        if not self.state.round.open:
            return None
        device, cluster = self.some_device(), self.dice.choice([*self.state.centres])
        self.report_backlog(device, 8, cluster)
        leg = self.assign(device, cluster)
        assert leg.version.number >= self.had[device], (device, cluster)
        self.had[device] = self.had_unasked[device] = self.trained_on[device] = leg.version.number
        return leg

    def work(self) -> None:
        if leg := self.take_a_ticket():
            self.hand_in(leg, self.train(leg, 8))
            self.publish(leg.assignment.cluster)

    def fetch(self) -> None:
        """An application may ask for its tasks in any order, and so for a lower number after a higher."""
        if number := self.offer(device := self.some_device(), cluster := self.some_cluster()):
            assert number >= self.trained_on[device], (device, cluster)
            self.had[device] = max(self.had[device], number)
            if self.state.round.open or self.state.reviewed:
                self.had_unasked[device] = max(self.had_unasked[device], number)
        announced = self.downloads.announce(pb.HelloReply(), device, Mock(), 1.0)
        for name in announced.released.keys() & {*self.state.centres, announced.cluster}:
            assert not 0 < self.offer(device, name) < self.had_on_lost_disks[device], (device, name)

    def wipe(self) -> None:
        join_again(self, device := self.some_device())
        self.had_on_lost_disks[device] = self.had_unasked[device]
        if self.state.round.open or self.state.reviewed:
            self.check_reach(device, self.had[device])

    def enroll(self) -> None:
        self.kinds[name := f"d{len(self.kinds)}"] = "box"
        join_again(self, name)

    def roll_back(self) -> None:
        name = self.some_cluster()
        self.propose(r.Rollback(name, self.dice.choice(self.state.clusters[name].versions).number))

    def release(self) -> None:
        for review in self.state.clusters[name := self.some_cluster()].reviews[-1:]:
            self.propose(r.Release(name, review.version))

    def retire(self) -> None:
        if len(self.state.centres) > 1:
            name, nearest = self.dice.sample([*self.state.centres], 2)
            self.propose(r.Retire(name, "", nearest))

    def add_a_task(self) -> None:
        self.found(self.dice.choice([None, *self.state.centres]))


@pytest.mark.parametrize("seed", range(94001, 94041))
def test_no_number_goes_back_and_every_release_is_in_reach_each_morning_and_after_a_lost_disk(seed):
    with asyncio.Runner() as runner:
        fleet = RandomFleet(seed, runner)
        for _ in range(200):
            fleet.step()
