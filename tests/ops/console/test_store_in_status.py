"""`status` calls no sound server down, and names a full disk with its own cure."""

import asyncio
import shutil
import time
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from fleettune.ops.console import watch as watching
from fleettune.ops.console.overview import _servers, _warnings
from fleettune.ops.launch import health
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.launch.vitals import examine_store_node
from fleettune.store.errors import StoreFull
from fleettune.store.link import NoAnswer
from fleettune.store.presence import Member
from tests.ops.console.conftest import MACHINES
from tests.support.blob_nodes import running_blob_nodes
from tests.support.scripted import Script

WELL, SILENT = health.Health(1, None), health.Health(None, "it does not answer")


@pytest.mark.parametrize(
    ("is_linked_late", "says", "warned"),
    [
        (True, WELL, ""),
        (False, WELL, ""),
        (True, SILENT, "The /health of store-3 did"),
        (False, SILENT, "Down: store-3"),
    ],
)
async def test_a_store_node_is_down_only_if_it_is_silent_when_status_prints(monkeypatch, is_linked_late, says, warned):
    deployment = Deployment.of({"machines": MACHINES}, Path(), "the test")
    *quick, slow = deployment.of_role("store")
    linked = {node.address for node in quick}
    store = AsyncMock(linked=linked.copy, reachable=AsyncMock(side_effect=linked.copy))
    store.fullest.return_value = "LOG", 0
    monkeypatch.setattr(watching, "LOST_AFTER_S", 600)
    monkeypatch.setattr(health, "health_of", AsyncMock(side_effect=lambda node, **_: says if node == slow else WELL))
    async with watching.Watch.of(deployment, store) as watch:
        await asyncio.sleep(0.01)
        linked |= {slow.address} if is_linked_late else set()
        warnings = _warnings(watch, [each for each in _servers(watch) if each.role == "store"])
    assert [each[: len(warned)] for each in warnings] == [warned] * bool(warned)


async def test_a_server_whose_beat_is_only_late_is_waited_for(console_of, monkeypatch):
    monkeypatch.setattr(watching, "LOST_AFTER_S", 600)
    console = console_of(Script({"ann": "scanner"}), down={"aggregator-1"})
    console.watch._began_at = time.monotonic() - 3
    beat = Member("aggregator", "aggregator-1", "", 1)
    asyncio.get_running_loop().call_later(0.2, console.watch.rosters["aggregator"].alive().append, beat)
    await console.watch.first_look()
    assert not console.overview().warnings


@pytest.mark.parametrize("place", ["folder", "nodes"])
async def test_a_full_disk_of_blobs_is_named_and_no_larger_quota_is_advised(tmp_path, monkeypatch, console_of, place):
    async with running_blob_nodes(tmp_path, blobs=place) as nodes:
        monkeypatch.setattr(shutil, "disk_usage", lambda path: Mock(free=0 if path.name == "blobs" else 1 << 40))
        no_leader = Mock(is_up=True, request=AsyncMock(side_effect=NoAnswer), reaches_another_store=False)
        trouble = (await examine_store_node(nodes.nodes[0], no_leader, Mock(trouble="", quickest_s=0))).trouble
        assert "its disk is full" in trouble and str(tmp_path) in trouble
        with pytest.raises(StoreFull) as refusal:
            await nodes.client().put("version-c1.1", b"weights")
    console = console_of(Script({"ann": "scanner"}))
    aggregators = console.watch.rosters["aggregator"].alive()
    aggregators[0] = replace(aggregators[0], no_room=str(refusal.value))
    [warning] = console.overview().warnings
    assert str(tmp_path) in warning and "free space" in warning and "max_gb" not in warning
