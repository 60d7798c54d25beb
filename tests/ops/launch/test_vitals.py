"""A store node's health does not flap with every write, and still shows a follower that stays behind."""

import asyncio
import shutil
from itertools import chain, repeat
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from fleettune.errors import UserError
from fleettune.ops.console.watch import Watch
from fleettune.ops.launch import health, vitals
from fleettune.ops.launch.vitals import _level_servers, examine_store_node
from fleettune.ops.operator.session import store_of
from fleettune.store.blobs.calls import Reply
from fleettune.store.client import Store
from fleettune.store.disk_probe import DiskProbe
from fleettune.store.link import NoAnswer
from tests.support.site import until

LEVEL, BEHIND = {"current": True, "active": 1e6}, {"current": False, "active": 1e6}
JUST_OR_NEVER_HEARD, SILENT = {"current": True, "active": 0}, {"current": True, "active": 1e10}


@pytest.mark.parametrize(
    ("first", "then", "is_level"),
    [
        (BEHIND, LEVEL, True),
        (JUST_OR_NEVER_HEARD, LEVEL, True),
        (BEHIND, BEHIND, False),
        (JUST_OR_NEVER_HEARD, JUST_OR_NEVER_HEARD, False),
        (SILENT, SILENT, False),
    ],
)
async def test_a_follower_is_level_if_it_soon_is(first, then, is_level):
    looks = chain([first], repeat(then))

    async def call(*_):
        return {"cluster": {"leader": "store-0-0", "replicas": [{"name": "store-0-1"} | next(looks)]}}

    assert await _level_servers(SimpleNamespace(call=call)) == ({0, 1} if is_level else {0})


@pytest.fixture
def sound_blobs(monkeypatch):
    monkeypatch.setattr(vitals, "blobs_health", AsyncMock(return_value=Reply()))


@pytest.mark.parametrize(("free", "said"), [(0, "its disk is full"), (1 << 30, "its disk takes no writes")])
async def test_a_node_names_its_own_disk(tmp_path, monkeypatch, free, said, sound_blobs):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: Mock(free=free))
    if free:
        (tmp_path / "probe").symlink_to("/dev/full")
    with (disk := DiskProbe(tmp_path)).running():
        until(lambda: len(disk._finished) > 1)
        assert said in ((await examine_store_node(Mock(group=1), Mock(), disk)).trouble or "")


async def test_a_node_names_its_full_disk_without_waiting_for_a_leader(sound_blobs):
    link = Mock(is_up=True, request=AsyncMock(side_effect=NoAnswer), reaches_another_store=False)
    disk = Mock(trouble="its disk is full", quickest_s=0)
    assert (await examine_store_node(Mock(group=0, folder="."), link, disk)).trouble == disk.trouble
    assert link.request.call_count <= 1


async def test_status_has_its_word_though_its_peers_are_slow_to_answer_in_the_election(monkeypatch):
    async def health_of(server, is_local):
        return health.Health(1, "its disk is full") if server.name == "full" else await asyncio.Future()

    monkeypatch.setattr(health, "health_of", health_of)
    nodes, store = (
        [SimpleNamespace(name=name, address=name) for name in ("sound", "full")],
        AsyncMock(reachable=AsyncMock(return_value=set()), linked=set),
    )
    async with Watch.of(Mock(of_role=lambda _: nodes, servers={}), store) as watch:
        await watch.first_look()
        assert watch.store_troubles == {"full": "its disk is full"}


async def test_a_command_that_gives_up_on_the_store_names_a_disk_that_was_full_while_it_waited(monkeypatch, tmp_path):
    troubles = iter(["its disk is full", "it is catching up with its peers"])

    async def health_of(server, is_local):
        if (trouble := next(troubles, None)) is None:
            gives_up.set()
        return health.Health(1, trouble or "it is catching up with its peers")

    async def connect(*_):
        await gives_up.wait()
        raise TimeoutError

    gives_up = asyncio.Event()
    monkeypatch.setattr(health, "health_of", health_of)
    monkeypatch.setattr(Store, "connect", connect)
    deployment = Mock(of_role=lambda _: [SimpleNamespace(name="store-2")], folder=lambda _: tmp_path)
    with pytest.raises(UserError, match=r"it is catching up.*store-2 said that its disk is full"):
        async with store_of(deployment):
            pass
