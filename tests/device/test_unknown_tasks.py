"""Examples that name a task train there or nowhere."""

import asyncio
from unittest.mock import Mock

import pytest

from fleettune.device.queue import Queue
from fleettune.device.trainer import Trainer
from fleettune.errors import UserError
from fleettune.ledger import records
from fleettune.model.noise import Guarantee
from fleettune.model.recipe import Recipe
from fleettune.ops.status.data_health import device_in_words, fleet_in_words, problems
from tests.support.placing import chats, declare
from tests.support.servers import running_servers, sums


async def night(servers) -> dict[str, int]:
    state = servers.ledger.state
    await servers.open_round(["a"])
    await asyncio.to_thread(servers.device("a", []).night, state.round.number - 1)
    await servers.until(lambda: state.reviewed)
    return {state.title(name): cluster.trained for name, cluster in state.clusters.items() if cluster.trained}


def add(folder, pairs, task=""):
    Queue(folder / "a").add([{"prompt": prompt, "completion": answer} for prompt, answer in pairs], task=task)


@pytest.mark.parametrize("kind", ["usual", "no discovery", "epsilon", "no clusters"])
async def test_examples_that_name_an_unknown_task_wait_until_it_exists_and_hold_up_no_others(tmp_path, kind):
    async with running_servers(tmp_path) as servers:
        if kind == "epsilon":
            servers.recipe, servers.guarantee = Recipe(batch=1), Guarantee(4, 1e-8)
        await servers.start_all(discover_tasks=kind != "no discovery")
        if kind != "no clusters":
            await declare(servers, "sums", sums(20))
        add(tmp_path, sums(18, seed=100), "claims")
        add(tmp_path, sums(20))
        assert [*(await night(servers)).values()] == [20]
        device, problem = servers.ledger.state.devices["a"], problems(servers.ledger.state)["unknown_task"]
        assert device.unsaved == problem.examples == 18
        assert "No task is called claims" in fleet_in_words("unknown_task", problem)
        assert "No task is called claims" in " ".join(
            device_in_words(device.backlog_report.lines, device.backlog_report.unknown_tasks)
        )
        await declare(servers, "claims", chats(20))
        assert await night(servers) == {"claims": 18} and not problems(servers.ledger.state)


async def test_a_misspelt_name_founds_no_cluster_and_is_mended_by_retiring_it_into_the_task(tmp_path):
    async with running_servers(tmp_path) as servers:
        await servers.start_all()
        add(tmp_path, sums(40), "smus")
        assert not await night(servers) and not servers.ledger.state.clusters
        assert [*problems(servers.ledger.state)] == ["unknown_task"]
        await declare(servers, "sums", sums(20))
        await declare(servers, "smus", sums(20))
        await servers.ledger.propose(records.Retire("c2", "", "c1"))
        assert await night(servers) == {"sums": 40}


@pytest.mark.parametrize("name", ["c1", "driver chat"])
def test_a_name_that_no_task_can_have_is_refused_before_any_example_waits_for_it(tmp_path, name):
    trainer = Mock(_folder=tmp_path / "state")
    with pytest.raises(UserError, match=f"No task can be named '{name}'"):
        Trainer.train_nightly(trainer, tmp_path, tasks={"*": name})
    with pytest.raises(UserError, match=f"No task can be named '{name}'"):
        Trainer.train(trainer, "monday", sums(20), task=name)
