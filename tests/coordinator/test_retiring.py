"""What the operator's retirement of a sound cluster does to its work, and to the promise that tasks stay apart."""

from pathlib import Path
from unittest.mock import Mock

import pytest

from fleettune.device.examples.encoding import Examples
from fleettune.errors import UserError
from fleettune.ledger import records
from fleettune.ops.operator import tasks
from tests.support.fleets import ENCODER, SKETCHER, Fleet, Night
from tests.support.tasks import day_of


class OperatedFleet(Fleet):
    """Stands in for the ledger that the operator's commands write to."""

    def __init__(self, each: int, *work: str) -> None:
        super().__init__()
        self._work = [task for task in work for _ in range(each)]
        self.homes = dict(zip(work, map(self.train().largest, work), strict=True))

    def train(self) -> Night:
        seeds = enumerate(self._work, 100 * self.state.round.number)
        return self.night({f"van{seed % 100}": day_of(task, 150, seed) for seed, task in seeds})

    async def propose(self, record: records.AnyRecord) -> None:
        self.write(record)


@pytest.mark.parametrize(
    ("each", "task", "other", "are_named"),
    [
        (6, "chat", "route", False),
        (6, "route", "damage", False),
        (6, "booking", "damage", False),
        (2, "chat", "route", False),
        (2, "booking", "damage", True),
        (2, "booking", "damage", False),
    ],
)
async def test_a_task_whose_only_cluster_is_retired_does_not_train_in_anothers(each, task, other, are_named):
    fleet = OperatedFleet(each, task, other)
    for label, cluster in fleet.homes.items() if are_named else ():
        fleet.write(records.NameCluster(cluster, label))
    await tasks.retire(fleet, fleet.homes[task])
    night = fleet.train()
    assert night.trained == {(task, "c3"): 150 * each, (other, fleet.homes[other]): 150 * each}


async def test_a_cluster_retired_into_another_trains_there():
    fleet = OperatedFleet(6, "chat", "route")
    chat, route = fleet.homes.values()
    with pytest.raises(UserError, match="choose another cluster"):
        await tasks.retire(fleet, chat, into=chat)
    assert await tasks.retire(fleet, chat, into=route) == route == fleet.train().largest("chat")


async def test_a_task_with_two_clusters_trains_in_the_one_that_is_not_retired():
    fleet = OperatedFleet(6, "chat", "route")
    centres = fleet.state.centres[fleet.homes["chat"]]
    fleet.write(records.Regroup(fleet.state.grouping, {}, [records.NewCluster(centres[0], None)], "by hand"))
    assert await tasks.retire(fleet, "c3") is None
    assert fleet.train().largest("chat") == fleet.homes["chat"]


async def test_a_retired_task_is_not_brought_back_beside_the_cluster_that_its_devices_have_founded(monkeypatch):
    monkeypatch.setattr(tasks.versions, "base_of", Mock())
    pairs = [pair for _, pair in day_of("chat", 20)]
    sample = tasks.Sample.of(Examples.of(pairs, ENCODER), SKETCHER, ENCODER)
    monkeypatch.setattr(tasks, "_sample_of", lambda *_: sample)
    fleet = OperatedFleet(6, "chat", "route")
    fleet.write(records.NameCluster(fleet.homes["chat"], "chat"))
    await tasks.retire(fleet, "chat")
    fleet.train()
    with pytest.raises(UserError, match="`fleettune retire c3`"):
        await tasks.declare(Mock(ignore_fields=()), Mock(), fleet, "chat", Path())
    await tasks.retire(fleet, "c3")
    await tasks.declare(Mock(ignore_fields=()), Mock(), fleet, "chat", Path())
    assert fleet.train().largest("chat") == fleet.homes["chat"] and len(fleet.state.centres) == 2
