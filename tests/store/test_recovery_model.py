"""The rules of recovery in a seeded simulation of crashes, partitions, bad disks, vouched pairs and restores."""

from collections import Counter
from dataclasses import replace

import pytest

from fleettune.store.generation import Generation
from fleettune.store.segments import Marks
from fleettune.store.startup import rules
from fleettune.store.startup.rules import decide, entering
from tests.support.store_model import simulate

SEEDS = range(1000)


def test_nothing_confirmed_is_lost_or_changed_and_the_store_always_recovers_by_itself():
    seen = sum(map(simulate, SEEDS), Counter())
    assert min(seen[each] for each in ("FOUND", "JOIN", "pair", "set aside", "restore")) > 100


def trusting_every_disk(me, peers):
    return decide(replace(me, is_vouched=True), [each and replace(each, is_vouched=True) for each in peers])


MISTAKES = {
    "the longest log wins": (rules, "_newness", lambda report: (0, report.marks.last)),
    "any disk keeps its entries": (rules, "_begins", lambda marks, lineage: True),
    "two nodes may start alone": (rules, "decide", trusting_every_disk),
    "a joiner learns no note": (rules, "entering", lambda me, it: entering(me, replace(it, replaces=frozenset()))),
    "a laggard is level": (Generation, "credited", lambda it, marks, _: marks.merged(Marks(level=it.number))),
    "holes are overlooked": (rules, "gaps", lambda spans, within: ()),
}


@pytest.mark.parametrize("mistake", MISTAKES)
def test_the_simulation_finds_a_mistake_in_the_rules(monkeypatch, mistake):
    monkeypatch.setattr(*MISTAKES[mistake])
    with pytest.raises(AssertionError):
        for seed in SEEDS:
            simulate(seed)
