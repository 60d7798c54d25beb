"""The commands that find a cluster from a file of examples, when that work has a side cluster."""

import json
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fleettune.ledger import records
from fleettune.ledger.clusters import side_clusters
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.ops.operator import heldout, tasks, versions
from tests.support.fleets import Fleet
from tests.support.tasks import day_of

DEPLOYMENT = SimpleNamespace(token_limit=192, coordinator=SimpleNamespace(metrics=()))


class Chosen(Exception):
    pass


@pytest.fixture
def fleet(monkeypatch):
    monkeypatch.setattr(versions, "base_of", lambda *_: BaseModel(SMALL_MODEL))
    (fleet := Fleet()).night({f"van{row}": day_of("damage", 60, row) for row in range(12)})
    fleet.night(fleet.night({"desk0": day_of("chat", 57)}).unplaced)
    if side_clusters(fleet.state) != {"c2": ["desk0"]}:
        pytest.fail("no side cluster was founded")
    return fleet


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


MISSED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 1432: its centre is mostly noise")


@pytest.mark.parametrize("is_named", [True, pytest.param(False, marks=MISSED)])
async def test_a_declared_task_adopts_the_side_cluster_that_does_its_work(fleet, tmp_path, is_named):
    if is_named:
        fleet.write(records.NameCluster("c2", "chat"))
    ledger = SimpleNamespace(state=fleet.state, propose=AsyncMock(side_effect=fleet.write))
    assert (await tasks.declare(DEPLOYMENT, None, ledger, "chat", file_of("chat", tmp_path))).cluster == "c2"
