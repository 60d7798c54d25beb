"""The operator's retirement of a sound cluster, and the promise that tasks stay apart."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fleettune.errors import UserError
from fleettune.ledger import records
from fleettune.ops.operator import tasks
from tests.coordinator.test_clustering import days
from tests.support.fleets import Fleet


async def retire(fleet: Fleet, cluster: str, into: str | None = None) -> None:
    await tasks.retire(SimpleNamespace(state=fleet.state, propose=AsyncMock(side_effect=fleet.write)), cluster, into)


async def test_a_task_whose_only_cluster_is_retired_does_not_train_in_anothers():
    fleet = Fleet()
    chat = fleet.night(days()).largest("chat")
    with pytest.raises(UserError, match="has devices"):
        await retire(fleet, chat)
    night = fleet.night(days(2))
    assert night.largest("chat") == chat and night.misplaced == 0


async def test_a_retired_clusters_devices_join_the_one_that_the_operator_names():
    fleet = Fleet()
    chat, route = map(fleet.night(days()).largest, ("chat", "route"))
    with pytest.raises(UserError, match="needs another cluster"):
        await retire(fleet, chat, into=chat)
    await retire(fleet, chat, into=route)
    assert fleet.night(days(2)).largest("chat") == route


async def test_a_cluster_whose_devices_are_gone_leaves_its_task_to_no_other():
    fleet = Fleet()
    chat, before = fleet.night(days()).largest("chat"), fleet.state.centres
    for name in [name for name, device in fleet.state.devices.items() if device.cluster == chat]:
        fleet.write(records.Revoke(name))
    await retire(fleet, chat)
    assert fleet.state.centres == {name: own for name, own in before.items() if name != chat}
