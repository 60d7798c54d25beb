"""Check U16 on real merges: chance fails no sound one, and a step that goes another way is found."""

from dataclasses import asdict

import numpy as np
import pytest

from fleettune.aggregator import merge
from fleettune.model.muon import Muon
from tests.promises.histories.merges import steps_follow_their_sums
from tests.promises.record import Record
from tests.support.merging import CONFIG, START, random_change


def night_of(merges: int, seed: int, rate: float = 1e-5) -> Record:
    rng, owner, record = np.random.default_rng(seed), merge.Merge(CONFIG, START), object.__new__(Record)
    record.ledger = []
    for version in range(merges):
        owner.add(random_change(rng, 4), 100)
        sums = asdict(owner.finish(rate).arithmetic)
        record.ledger += [
            {"kind": "version", "cause": "merge", "cluster": "c1", "version": version, "arithmetic": sums}
        ]
    return record


@pytest.mark.parametrize("rate", [1e-5, 1e-7], ids=["a usual step", "one that is mostly rounding"])
def test_a_single_merge_whose_probes_point_apart_is_no_breach(rate):
    nights = [night_of(1, seed, rate) for seed in range(150)]
    assert not [breach for night in nights for breach in steps_follow_their_sums(night)]
    sums = [night.ledger[0]["arithmetic"] for night in nights]
    assert rate > 1e-6 or any(each["step"] @ each["sum"] < 0 for each in sums)


@pytest.mark.parametrize("seed", range(10))
def test_one_step_backwards_among_many_is_found(seed, monkeypatch):
    direction = Muon.direction
    monkeypatch.setattr(Muon, "direction", lambda self, x: direction(self, x) * (-1 if self.steps == 5 else 1))
    assert list(steps_follow_their_sums(night_of(12, seed))) == [
        "version 4 does not move the way that its updates point"
    ]


@pytest.mark.parametrize("seed", range(10))
def test_the_probes_find_an_owner_that_believes_in_its_backward_steps(seed, monkeypatch):
    step = merge.Merge._step

    def backwards(self, rate):
        self._gradient *= -1
        return step(self, rate)

    monkeypatch.setattr(merge.Merge, "_step", backwards)
    assert list(steps_follow_their_sums(night_of(4, seed)))
