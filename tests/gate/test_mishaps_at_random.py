"""Mishaps and the operator's commands in any order, as one state machine.

It keeps its own account of what is withdrawn and ordered, and judges adapters by what they know, not by devices' notes.
"""

from collections import defaultdict
from contextlib import suppress
from math import inf
from random import Random

import pytest

from fleettune.errors import UserError
from fleettune.ledger import records as r
from fleettune.ledger.releases import is_withdrawn, latest_command
from fleettune.ops.operator.versions import to_release
from fleettune.ops.transcript import lines
from fleettune.wire import fleet_pb2 as pb
from tests.support.gate import BASE, GOOD, Fleet
from tests.support.gate_mishaps import Host, back_up, restore

TASKS = {"c1": "damage", "c2": "chat", "c3": "route"}


class Machine:
    def __init__(self, fleet: Fleet, seed: int) -> None:
        self.fleet, self.state, self.dice = fleet, fleet.state, Random(seed)
        for task in TASKS.values():
            fleet.propose(r.NameCluster(fleet.found(), task))
        self.host = Host(fleet["d0"])
        self.device = self.host.device
        """It has work of its own in each task, which no other device would miss. The others only train and vote."""
        self.home, self.named = "c1", ""
        self.withdrawn, self.imposed = set[str](), defaultdict[str, set[str]](set)
        self.witnesses: dict[str, tuple[int, str]] = {}
        """By cluster: a night of which it had examples when it took its adapter, and their work, which that knows."""
        self.ever_offered, self.lost, self.backup = set[str](), set[str](), None
        self.own_answers, self.has_forgotten = 0, False
        rare = {self.kill: 3, self.forget: 1.5, self.change_task: 1.5, self.mishap: 3, self.roll_back: 1}
        rare |= {self.retire: 0.3, self.back_up_or_restore: 1}
        self.actions = {action: weight for action, weight in rare.items() if self.dice.random() < 0.6}
        """Each seed does without some, or no history would be calm for long enough to push examples out."""
        self.actions |= {self.go_on: 16, self.contact: 8, self.release: self.dice.choice([1, 3])}

    def run(self) -> None:
        for _ in range(4):
            for _ in range(45):
                self.step()
            self.recover()

    def step(self) -> None:
        self.dice.choices([*self.actions], [*self.actions.values()])[0]()
        for name, cluster in self.state.clusters.items():
            offered = {each.sha256 for each in cluster.offers}
            self.imposed[name] &= offered
            self.withdrawn -= offered
            self.ever_offered |= offered

    def some_cluster(self) -> str:
        return self.dice.choice([self.state.heir(self.home)] * 4 + [*TASKS])

    def offer(self, name: str):
        return self.state.clusters[self.state.serving(name)].offered_to("d0")

    def counts(self, name: str, night: int) -> bool:
        return night in {each.round for each in self.state.clusters[name].trusted_reviews}

    def go_on(self) -> None:
        fleet = self.fleet
        if measured := [name for name, each in self.state.clusters.items() if each.measuring]:
            for device in fleet.devices.values() if fleet.view.servers else ():
                device.vote()
            fleet.review(measured[0])
        elif self.state.round.open:
            fleet.close()
        else:
            fleet.open(), self.host.restart()
            name, is_spoilt = self.state.heir(self.home), self.dice.random() < 0.15
            for other in [*fleet.devices][1:]:
                fleet.train_on(other, f"{TASKS[name]}:{'wrong' if is_spoilt else 'right'}", name)
            if self.dice.random() < 0.7:
                self.contact()
            is_idle = self.dice.random() < 0.25
            self.device.adopting.note_tasks([] if is_idle else [TASKS[name]], self.state.round.number)
            if not is_idle:
                self.named, self.own_answers = name, self.own_answers + (self.dice.random() < 0.4)
                fleet.train_on("d0", f"own {TASKS[name]}:{self.own_answers}", name)
                if self.has_forgotten:  # it may now measure on these alone
                    self.witnesses, self.has_forgotten = {}, False

    def watching(self, act) -> None:
        """Only the operator's word about those very weights costs it an adapter that its examples show to be better."""
        before = {name: self.device.has(name) for name in TASKS}
        with self.host.running():
            act()
        for name, had in before.items():
            if (has := self.device.has(name)) == had:
                continue
            assert (has == self.offer(name).sha256 and self.offer(name).number) or (not has and had in self.withdrawn)
            night, work = self.witnesses.pop(name, (0, ""))
            if self.counts(name, night) and had not in self.withdrawn:
                assert self.device.knows(work, name) or has in self.imposed[self.state.serving(name)]
            for each in self.device.disk.held_back.nights:
                work = self.fleet.works[each.examples[0][0][0]]
                if (name, each.number, has) in self.reviewed() and self.fleet.loss(has, work) <= GOOD:
                    self.witnesses[name] = each.number, work

    def reviewed(self) -> set[tuple[str, int, str]]:
        return {(e.cluster, e.round, e.weights[-64:]) for each in self.state.clusters.values() for e in each.reviews}

    def contact(self) -> None:
        """By a hello, or by a reply in a round."""
        device, host = self.device, self.host
        if self.state.reviewed or getattr(device, "era", None) != self.state.era or self.dice.random() < 0.5:
            device.era = self.state.era
            self.watching(device.wake)
            assert host.serves == device.has() or not device.folder.in_use.exists()
        else:
            self.watching(lambda: device.adopting.keep_up(latest_command(self.state), BASE))
        assert not self.withdrawn & {device.has(), *map(device.has, TASKS)}
        assert host.serves not in self.withdrawn or not device.folder.in_use.exists()

    def kill(self) -> None:
        self.host.syncs_to_live = self.dice.randrange(15)
        self.watching(self.device.wake), self.host.restart()
        self.device.era = None
        self.contact()

    def forget(self) -> None:
        """What it has already found out must last."""
        self.device.adopting.subscription.folder.save_memo(), self.host.forget()
        findings = self.device.folder.memo().findings
        shown = {(name, night) for name, each in findings.items() if each.is_worse for night in each.nights}
        self.witnesses = {name: each for name, each in self.witnesses.items() if (name, each[0]) in shown}
        self.has_forgotten = True

    def lose_disk(self) -> None:
        """The link goes back to its task."""
        self.recover()
        linked, offer = self.device.folder.preferred(), self.device.adapter(pb.AdapterRequest())
        self.host = Host(self.fleet.wipe("d0"))
        self.device, self.witnesses, self.named = self.host.device, {}, ""
        self.contact()
        if linked and self.offer(linked).number and not offer.moves_link:
            assert self.device.folder.preferred() == linked

    def flip_a_bit(self) -> None:
        self.recover()
        if (path := self.device.folder.in_use / "release.json").exists():
            sound = path.read_bytes()
            path.write_bytes((int.from_bytes(sound) ^ 1 << self.dice.randrange(8 * len(sound))).to_bytes(len(sound)))
            self.witnesses.pop(self.device.folder.preferred(), None)
            self.host.restart(), self.contact()

    def change_task(self) -> None:
        self.home = self.dice.choice([*TASKS])

    def mishap(self) -> None:
        host, begins = self.host, self.dice.random() < 0.35
        outage, failing = lambda on: self.fleet.set_split_servers(not on), lambda on: setattr(host, "fails", on)
        self.dice.choice([host.set_cap, host.set_disk, outage, failing])(begins)

    def release(self) -> None:
        cluster = self.state.clusters[name := self.some_cluster()]
        number = self.dice.choice(
            [None] * 4 + [cluster.released.number or None, *(e.version for e in cluster.reviews[-2:])]
        )
        with suppress(UserError):
            kept = to_release(self.state, name, number, self.fleet.needs_approval)
            is_order = kept.version.weights == cluster.released.weights or (
                kept.review and kept.review.outcome == "held"
            )
            if not self.fleet.release(name, self.dice.choice([0.5, 0.9, 1, 1]), number) and is_order:
                self.imposed[name].add(kept.version.sha256)

    def roll_back(self) -> None:
        cluster = self.state.clusters[name := self.some_cluster()]
        target, made = self.dice.choice(cluster.versions), [each[-64:] for each in self.made(name)]
        left = self.behind(cluster.released.sha256) & self.ever_offered
        stays = cluster.released.number and target.weights == cluster.released.weights
        if not isinstance(self.fleet.propose(r.Rollback(name, target.number))[0], lines.Rejected):
            self.withdrawn |= {*made[made.index(target.sha256) + 1 :]} | left - self.behind(target.sha256)
            self.withdrawn |= {each.weights[-64:] for each in cluster.reviews if not each.has_passed}
            if not stays:
                self.imposed[name].add(target.sha256)
            assert all(is_withdrawn(self.state, each) for each in left - self.behind(target.sha256))

    def behind(self, sha256: str) -> set[str]:
        return {sha256} | self.behind(self.fleet.parents[sha256]) if sha256 else set()

    def made(self, name: str) -> list[str]:
        """The cluster's weights, oldest first."""
        versions = (each for each in self.fleet.lines if isinstance(each, lines.Version) and each.cluster == name)
        return [*dict.fromkeys(["", *(each.blob for each in versions)])]

    def retire(self) -> None:
        if others := [*self.state.centres.keys() - {name := self.state.heir(self.home)}]:
            self.fleet.propose(r.Retire(name, "", self.dice.choice(sorted(others))))

    def back_up_or_restore(self) -> None:
        if not self.state.reviewed:
            return
        if self.dice.random() < 0.3:
            self.lost.add((lost := self.state.clusters[self.some_cluster()].released).sha256)
            restore(self.fleet, back_up(self.fleet), lost.weights)
        elif self.backup and self.dice.random() < 0.7:
            backup, offered, withdrawn, imposed = self.backup
            restore(self.fleet, backup)
            self.withdrawn, self.ever_offered = withdrawn | self.fleet.knowledge.keys() - offered, {*offered}
            self.imposed = defaultdict(set, {name: {*each} for name, each in imposed.items()})
        else:
            imposed = {name: {*each} for name, each in self.imposed.items()}
            self.backup = back_up(self.fleet), {*self.ever_offered}, {*self.withdrawn}, imposed

    def recover(self) -> None:
        """With nothing in its way, one contact gives it each release, unless its own is better or the last copy."""
        while not self.state.reviewed:
            self.go_on()
        device, self.host.quota = self.device, inf
        self.host.set_cap(False), self.fleet.set_split_servers(True), self.contact()
        for name in device.adopting.subscription.followed(hello := device.hello()).intersection(hello.released):
            if device.has(name) not in {self.offer(name).sha256} | self.lost - {""}:
                assert device.folder.memo().findings[name].is_worse
            is_imposed = self.offer(name).sha256 in self.imposed[self.state.serving(name)]
            assert device.has(name) == self.offer(name).sha256 or not is_imposed
            assert self.state.devices["d0"].adapters[name].sha256 == device.has(name)
        if self.named == hello.cluster != "" and device.folder.version_of(self.named):
            assert device.folder.preferred() == self.named


@pytest.mark.parametrize("seed", range(30))
def test_a_device_uses_the_right_adapter_through_any_mishaps_and_commands(new_fleet, seed):
    Machine(new_fleet(devices=5, approval=seed % 2 == 0), seed).run()


@pytest.mark.parametrize("seed", range(8))
def test_a_device_uses_the_right_adapter_through_many_rollbacks_and_failing_disks(new_fleet, seed):
    machine = Machine(new_fleet(devices=5), seed)
    machine.actions |= {machine.roll_back: 5, machine.change_task: 1, machine.lose_disk: 1, machine.flip_a_bit: 1}
    machine.run()
