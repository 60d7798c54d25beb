"""Holds, rollbacks, releases, revocations and restores in random orders, against an account of what each blob holds."""

import random

import pytest

from fleettune.lab.audit.verdict import audit_run
from fleettune.ledger import records as r
from fleettune.ledger.review import Review
from fleettune.ops.status.digest import Digest
from fleettune.ops.status.explain import explain_update
from fleettune.ops.transcript import lines
from tests.support.scripted import Script

NIGHTS = 6


class Operator(Script):
    """Does anything at any time, and notes whose passes and whose updates each version has."""

    def __init__(self, seed: int) -> None:
        super().__init__({f"d{number}": "scanner" for number in range(8)})
        self.random, self.updates, self.acknowledged = random.Random(seed), {}, {}
        self.passes, self.merged = {"": frozenset()}, {"": frozenset()}
        self.open()
        self.cluster = self.state.clusters[self.found()]

    def _publish(self, name, waiting, replica) -> None:
        parent = self.cluster.head.weights
        super()._publish(name, waiting, replica)
        self.passes[self.cluster.head.weights] = self.passes[parent] | {
            x.leg for x in (replica.legs if replica else ())
        }
        self.merged[self.cluster.head.weights] = self.merged[parent] | {saved.number for saved in waiting}

    def start_leg(self) -> None:
        free = [name for name, each in self.state.devices.items() if not (each.leg or each.revoked or each.excuse)]
        if self.state.round.open and free:
            name = self.random.choice(free)
            self.report_backlog(name, 9999 - self.state.devices[name].position, "c1")
            leg = self.assign(name, "c1")
            self.updates[leg.number] = leg, self.train(leg, self.random.randint(1, 30))

    def end_leg(self) -> None:
        if self.updates:
            leg, update = self.updates.pop(self.random.choice([*self.updates]))
            if not self.hand_in(leg, update).reason:
                self.acknowledged[leg.number] = update.work.examples

    def merge(self) -> None:
        self.publish("c1")

    def turn(self) -> None:
        self.close() if self.state.round.open else self.open()

    def judge(self) -> None:
        head, outcome = self.cluster.head, self.random.choice(["released", "held", "unmeasured"])
        if outcome == "held" and head.weights == self.cluster.released.weights:
            return  # the release is no worse than itself
        self.propose(r.Reviewed(Review("c1", self.state.round.number, head.number, head.weights, outcome, "", 2, {})))

    def roll_back(self) -> None:
        self.propose(r.Rollback("c1", self.random.choice(self.cluster.versions).number))

    def overrule(self) -> None:
        if self.cluster.reviews:
            self.propose(r.Release("c1", self.cluster.reviews[-1].version))

    def revoke(self) -> None:
        self.propose(r.Revoke(self.random.choice([*self.kinds][:3])))

    def restore(self) -> None:
        self.propose(r.Restored(self.state.epoch + 1))


ACTS = {"start_leg": 12, "end_leg": 9, "merge": 8, "turn": 3, "judge": 10}
ACTS |= {"roll_back": 1, "overrule": 2, "revoke": 1, "restore": 0.3}


@pytest.mark.parametrize("seed", range(60))
def test_the_ledger_and_status_tell_of_every_acknowledged_example_that_the_head_lacks(seed, tmp_path):
    fleet, done = Operator(seed), []
    while fleet.state.round.number <= NIGHTS:
        done += fleet.random.choices([*ACTS], [*ACTS.values()])
        getattr(fleet, done[-1])()
        head, digest = fleet.cluster.head.weights, Digest(fleet.state)
        for line in fleet.lines:
            if isinstance(line, lines.Version):
                digest.hear(line)
        gone = fleet.acknowledged.keys() - fleet.passes[head]
        assert fleet.cluster.set_aside == sum(fleet.acknowledged[leg] for leg in gone), done
        for leg in fleet.acknowledged:
            told = explain_update(digest, fleet.now, f"u{leg}")
            assert (told.facts["outcome"] == "set aside") == (leg in gone), done
            if "version" in told.facts:
                assert ("why" in told.facts) == (leg not in fleet.merged[head]), done
    fleet.merge()
    assert not [breach.what for verdict in audit_run(fleet.write(tmp_path, NIGHTS + 1)) for breach in verdict.breaches]
