"""The commands that find a cluster from a file of examples, when that work's cluster has a noisy centre."""

import json
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fleettune.coordinator.clusters.proposing import centre_of, distinct
from fleettune.errors import UserError
from fleettune.ledger import records
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.ops.operator import heldout, tasks, versions
from tests.support.fleets import Fleet, noised
from tests.support.tasks import day_of, tokens

DEPLOYMENT = SimpleNamespace(token_limit=192, ignore_fields=(), coordinator=SimpleNamespace(metrics=()))


class Chosen(Exception):
    pass


@pytest.fixture
def fleet(monkeypatch):
    monkeypatch.setattr(versions, "base_of", lambda *_: BaseModel(SMALL_MODEL))
    (fleet := Fleet()).night({f"van{row}": day_of("damage", 60, row) for row in range(12)})
    found_noisy_chats(fleet)
    return fleet


def found_noisy_chats(fleet):
    centre = centre_of(distinct([noised(tokens(day_of("chat", 57)), 0)]))
    fleet.write(records.Regroup(fleet.state.grouping, {}, [records.NewCluster(centre, "c1")], ""))


def file_of(task, folder):
    lines = (json.dumps({"prompt": prompt, "completion": answer}) + "\n" for _, (prompt, answer) in day_of(task, 60, 9))
    (path := folder / "own.jsonl").write_text("".join(lines))
    return path


@pytest.mark.parametrize(("task", "cluster"), [("damage", "c1"), ("chat", "c2")])
async def test_evaluate_chooses_the_cluster_that_does_the_files_work(fleet, tmp_path, monkeypatch, task, cluster):
    def stop(state, name):
        raise Chosen(name)

    monkeypatch.setattr(versions, "kept_versions", stop)
    with pytest.raises(Chosen, match=cluster):
        await heldout.evaluate(DEPLOYMENT, None, fleet.state, file_of(task, tmp_path), None)


async def declare(fleet, task, folder, label="", **options):
    ledger = SimpleNamespace(state=fleet.state, propose=AsyncMock(side_effect=fleet.write))
    return (await tasks.declare(DEPLOYMENT, None, ledger, label or task, file_of(task, folder), **options)).cluster


async def test_a_task_is_not_declared_beside_the_noisy_cluster_that_does_its_work(fleet, tmp_path):
    with pytest.raises(UserError, match=r"`fleettune name c2 chat`.*--apart"):
        await declare(fleet, "chat", tmp_path)
    assert [*fleet.state.clusters] == ["c1", "c2"]
    fleet.write(records.NameCluster("c2", "chat"))
    assert await declare(fleet, "chat", tmp_path) == "c2"


async def test_the_operator_may_declare_a_task_apart_from_a_noisy_cluster(fleet, tmp_path):
    assert await declare(fleet, "chat", tmp_path, is_apart=True) == "c3"
    assert await declare(fleet, "chat", tmp_path) == "c3", "nor is it asked again for new examples"


async def test_a_noisy_cluster_does_not_hinder_the_declaration_of_another_clusters_work(fleet, tmp_path):
    assert await declare(fleet, "damage", tmp_path) == "c1"


async def test_a_retired_task_is_not_brought_back_beside_the_noisy_cluster_of_its_devices(fleet, tmp_path):
    fleet.write(records.Retire("c2", ""))
    assert await declare(fleet, "chat", tmp_path) == "c3"
    fleet.write(records.Retire("c3", ""))
    found_noisy_chats(fleet)
    with pytest.raises(UserError, match="`fleettune retire c4`"):
        await declare(fleet, "chat", tmp_path)


async def test_a_labelling_task_takes_over_a_checked_cluster_only_once_the_operator_has_named_it(fleet, tmp_path):
    """Another labelling task would look just as like it."""
    fleet.state.clusters["c1"].check = records.CensusCheck(40, -9.0)
    with pytest.raises(UserError, match=r"`fleettune name c1 damage`.*--apart"):
        await declare(fleet, "damage", tmp_path)
    fleet.write(records.NameCluster("c1", "damage"))
    assert await declare(fleet, "damage", tmp_path) == "c1" and fleet.state.clusters["c1"].answer_set
