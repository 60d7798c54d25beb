"""A node that returns with an old or empty disk: what NATS alone does, and what the gate changes."""

import asyncio
import shutil
from contextlib import suppress

import pytest

from fleettune.errors import UserError
from fleettune.store.client import Store
from fleettune.store.gate import vouch_for_disk
from fleettune.store.layout import LOG_STREAM
from fleettune.store.positions import Holding, raft_path, read_holdings, read_positions, stream_path
from tests.support.store import Trio, running_trio
from tests.support.store_traffic import read_log

KEEPER, FORGETFUL, LAGGARD = 0, 1, 2
WRITES = [b"%d" % number for number in range(100)]


async def forget_acknowledged_writes(trio: Trio, disk: str, gated: bool) -> None:
    """Two nodes acknowledge the writes. One of them stays down, and the other returns without them."""
    await trio.make_leader(KEEPER)
    store = await trio.connect()
    await store.log.append(b"first")
    await trio.wait_until_level()
    trio.pause(FORGETFUL)
    old = trio.copy_disk(FORGETFUL, trio.folder / "old")
    trio.resume(FORGETFUL)
    trio.kill(LAGGARD)
    for data in WRITES:
        await store.log.append(data)
    trio.kill(KEEPER, FORGETFUL)
    trio.swap_disk(FORGETFUL, old if disk == "old" else None)
    trio.start(FORGETFUL, LAGGARD, gated=gated)


async def forget_beside_a_running_peer(trio: Trio, gated: bool) -> int:
    """The same with an empty disk, but the laggard was only cut off. Returns the node that stays down.

    NATS discounts an empty node's vote until that node has learnt of the streams. The laggard is therefore the one
    that leads the servers' own group, so that it can teach it.
    """
    await trio.wait_until_level()
    laggard = next(node.index for node in trio.nodes if "Self is new JetStream" in node.server_log.read_text())
    keeper, forgetful = (index for index in range(3) if index != laggard)
    await trio.make_leader(keeper)
    store = await trio.connect()
    await store.log.append(b"first")
    await read_log(await trio.connect(only=laggard), 1)
    trio.cut_off(laggard, from_clients=False)
    await asyncio.gather(*map(store.log.append, WRITES))
    trio.kill(keeper, forgetful)
    trio.swap_disk(forgetful, None)
    trio.heal(dropping=True)
    trio.start(forgetful, gated=gated)
    return keeper


async def assert_that_it_goes_on_without_the_writes(store: Store) -> None:
    await store.log.append(b"last")
    assert [entry.data for entry in await read_log(store)] == [b"first", b"last"]


async def test_without_the_gate_an_old_disk_loses_acknowledged_writes(tmp_path):
    async with running_trio(tmp_path, gated=False) as trio:
        await forget_acknowledged_writes(trio, "old", gated=False)
        await assert_that_it_goes_on_without_the_writes(await asyncio.wait_for(trio.connect(), 60))


async def test_without_the_gate_an_empty_disk_leaves_a_majority_that_lacks_acknowledged_writes(tmp_path):
    """Only a race inside NATS then decides whether that majority elects a leader, so no test may depend on it."""
    async with running_trio(tmp_path, gated=False, relayed=True) as trio:
        keeper = await forget_beside_a_running_peer(trio, gated=False)
        store = None
        with suppress(TimeoutError):
            store = await asyncio.wait_for(trio.connect(), 15)
        if store:
            return await assert_that_it_goes_on_without_the_writes(store)
        holders = [
            node.index
            for node in trio.nodes
            if any(each.stream == "LOG" and each.last > 1 for each in read_holdings(node.data_folder).values())
        ]
        assert holders == [keeper]
        assert all(trio.processes[node.index].poll() is None for node in trio.nodes if node.index != keeper)


@pytest.mark.parametrize("disk", ["old", "empty"])
async def test_with_the_gate_the_store_waits_and_loses_nothing(tmp_path, disk):
    async with running_trio(tmp_path) as trio:
        await forget_acknowledged_writes(trio, disk, gated=True)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(trio.connect(), 15)
        trio.start(KEEPER)
        await (await trio.connect()).log.append(b"last")
        await trio.wait_until_level()
        for index in range(3):
            log = await read_log(await trio.connect(only=index), len(WRITES) + 2)
            assert [entry.data for entry in log] == [b"first", *WRITES, b"last"]


async def test_with_the_gate_an_empty_disk_beside_a_running_peer_loses_nothing(tmp_path):
    async with running_trio(tmp_path, relayed=True) as trio:
        keeper = await forget_beside_a_running_peer(trio, gated=True)
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(trio.connect(), 15)
        trio.start(keeper)
        await (await trio.connect()).log.append(b"last")
        await trio.wait_until_level()
        for index in range(3):
            log = await read_log(await trio.connect(only=index), len(WRITES) + 2)
            assert sorted(entry.data for entry in log) == sorted([b"first", *WRITES, b"last"])


async def test_a_node_stays_out_while_its_running_peers_cannot_commit(tmp_path):
    async with running_trio(tmp_path) as trio:
        await trio.make_leader(KEEPER)
        await trio.wait_until_level()
        trio.kill(FORGETFUL)
        trio.server(LAGGARD).suspend()  # its gate still answers "running", and the leader still believes that it leads
        trio.start(FORGETFUL)
        await asyncio.sleep(8)
        assert trio.server(FORGETFUL) is None
        trio.resume(LAGGARD)
        await trio.wait_until_level()


async def test_the_operator_can_go_on_without_a_node_that_will_never_return(tmp_path):
    async with running_trio(tmp_path) as trio:
        store = await trio.connect()
        await trio.wait_until_level()  # or a survivor may have no log yet, as in the next test
        await store.log.append(b"before")
        key = await store.blobs.put("version.1", b"weights")
        trio.kill(0, 1, 2)
        for index in (1, 2):
            vouch_for_disk(trio.nodes[index].folder)
        trio.start(1, 2)
        await store.log.append(b"after")
        assert [entry.data for entry in await read_log(store)] == [b"before", b"after"]

        trio.swap_disk(0, None)  # a new machine takes the lost one's place
        with pytest.raises(UserError):
            vouch_for_disk(trio.nodes[0].folder)
        trio.start(0)
        await trio.wait_until_level()
        assert await (await trio.connect(only=0)).blobs.get(key) == b"weights"

        trio.kill(0, 1)  # the operator's word was good for one start only
        trio.start(1)
        await asyncio.sleep(3)
        assert trio.server(1) is None


async def test_a_survivor_with_no_log_yet_asks_for_a_third_node_and_goes_on_with_an_empty_one(tmp_path, capfd):
    async with running_trio(tmp_path) as trio, asyncio.timeout(300):
        store = await trio.connect()
        await store.log.append(b"before")
        await trio.wait_until_level()
        trio.kill(0, 1, 2)
        group = next(
            name for name, each in read_holdings(trio.nodes[2].data_folder).items() if each.stream == LOG_STREAM
        )
        for path in raft_path(group), stream_path(LOG_STREAM):
            shutil.rmtree(trio.nodes[2].data_folder / path)
        vouch_for_disk(trio.nodes[2].folder)
        trio.start(1, 2)
        said = ""
        while "vouching cannot help" not in (said := said + capfd.readouterr().err):
            assert trio.server(2) is None
            await asyncio.sleep(0.1)

        trio.swap_disk(0, None)
        trio.start(0)
        store = await trio.connect()
        assert [entry.data for entry in await read_log(store)] == [b"before"]


async def test_after_two_disks_are_lost_the_store_waits_for_the_operator_to_copy_the_third(tmp_path):
    async with running_trio(tmp_path) as trio:
        await trio.make_leader(2)
        store = await trio.connect()
        for data in WRITES:
            await store.log.append(data)
        trio.kill(0, 1, 2)
        trio.swap_disk(0, None)
        trio.swap_disk(1, None)
        trio.start(0, 1, 2)
        await asyncio.sleep(5)
        assert [trio.server(index) for index in range(3)] == [None] * 3

        trio.kill(0, 1, 2)
        shutil.copytree(trio.nodes[2].data_folder, trio.nodes[0].data_folder)
        trio.start(0, 1, 2)
        await asyncio.wait_for(trio.connect(), 90)
        await trio.wait_until_level()
        assert [entry.data for entry in await read_log(store)] == WRITES


async def test_positions_on_disk_follow_the_raft_log(tmp_path):
    """The gate reads the server's files: this fails if a new release changes them."""
    async with running_trio(tmp_path) as trio:
        await trio.make_leader(0)
        store = await trio.connect()
        await trio.wait_until_level()
        data_folder = trio.nodes[0].data_folder
        group = (await trio.call("LOG", "INFO", {}))["cluster"]["raft_group"]
        term, index = read_positions(data_folder)[group]
        for data in WRITES:
            await store.log.append(data)
        assert term > 0 and read_positions(data_folder)[group] == (term, index + len(WRITES))

        trio.processes[0].terminate()  # a clean stop replaces the log with a snapshot
        assert trio.processes[0].wait() == 0
        assert read_positions(data_folder)[group] >= (term, index + len(WRITES))
        holding = read_holdings(data_folder)[group]
        assert holding == Holding("LOG", last=len(WRITES), needed=len(WRITES), snapshot=holding.snapshot)
        assert holding.snapshot >= (term, index + len(WRITES))
