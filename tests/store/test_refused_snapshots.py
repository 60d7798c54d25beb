"""Nothing is deleted behind a snapshot that is only listed: one that the store refused, or that is damaged."""

import asyncio
import shutil
from types import SimpleNamespace

import pytest

from fleettune.ledger.state import State
from fleettune.store import compaction, snapshots
from fleettune.store.blobs import folder, replica
from fleettune.store.errors import StoreFull
from fleettune.store.log import Extent
from tests.support.blob_nodes import running_blob_nodes, until
from tests.support.store import NODES


class FullLog:
    first = 1

    async def extent(self):
        return Extent(self.first, 1000, 1001 - self.first, 1000)

    async def trim(self, through):
        self.first = through + 1


@pytest.fixture
async def nodes(tmp_path, monkeypatch):
    monkeypatch.setattr(replica, "_COMPARE_S", 0.1)
    async with running_blob_nodes(tmp_path) as nodes:
        yield nodes


@pytest.fixture
async def store(nodes):
    await snapshots.save(store := SimpleNamespace(blobs=nodes.client(), log=FullLog()), State(sequence=10))
    await until(lambda: all(map(nodes.files, NODES)))
    return store


def held(nodes):
    return [[snapshots.Snapshot.of(path.name).sequence for path in nodes.files(index)] for index in NODES]


async def refuse_snapshots(nodes, store, patch, *sequences):
    """Only the first node has room."""
    roomy, usage = nodes.nodes[0].folder, shutil.disk_usage
    patch.setattr(folder.shutil, "disk_usage", lambda at: usage(at) if at.parent == roomy else SimpleNamespace(free=0))
    for sequence in sequences:
        with pytest.raises(StoreFull):
            await snapshots.save(store, State(sequence=sequence))
        await nodes.until_all_know_of(f"state.{sequences[0]}.")


@pytest.mark.parametrize("rounds", [0, 14, None])
async def test_a_trim_passes_a_refused_snapshot_only_once_two_nodes_have_it(nodes, store, monkeypatch, rounds):
    with monkeypatch.context() as patch:
        await refuse_snapshots(nodes, store, patch, 20, 20, 20)
        await compaction.trim(store, rounds)
        assert store.log.first == 11 and held(nodes)[1:] == [[10], [10]]
    await compaction.trim(store, rounds)
    assert store.log.first == 21 and sum(20 in each for each in held(nodes)) >= 2


async def test_refused_snapshots_do_not_pile_up_on_the_node_with_room(nodes, store, monkeypatch):
    await refuse_snapshots(nodes, store, monkeypatch, 20, 30, 40)
    assert held(nodes) == [[10, 20], [10], [10]]


async def test_damaged_snapshots_displace_no_sound_one_and_delay_no_new_one(nodes, store):
    await asyncio.gather(*(snapshots.save(store, State(sequence=sequence)) for sequence in (980, 990)))
    await until(lambda: held(nodes) == [[10, 980, 990]] * 3)
    for path in nodes.folder.rglob("state.9*"):
        path.write_bytes(path.read_bytes()[::-1])
    await compaction.trim(store, rounds=0)
    assert store.log.first == 11 and all(10 in each for each in held(nodes))
    await compaction.compact(store, State(sequence=1000), rounds=0)
    assert store.log.first == 1001
