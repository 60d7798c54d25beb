"""The leader's disk is lost while one node fetches messages that the other holds only in its Raft log."""

import asyncio
import os
import shutil
import socket

import pytest

from fleettune.store.gate import vouch_for_disk
from fleettune.store.positions import raft_path, read_holdings, stream_path
from fleettune.store.replay import replay
from fleettune.store.server import write_configuration
from tests.store.test_gate_stall import BEHIND, FETCHING, LEADER, check_recovery, lose_messages
from tests.support.store import NODES, running_trio


async def test_a_node_can_lead_after_the_leaders_disk_is_lost_during_a_catch_up(tmp_path):
    async with running_trio(tmp_path) as trio:
        store, entries, blobs, (_, behind, fetching) = await trio.connect(), [], {}, trio.nodes

        async def write() -> None:
            entries.append(data := os.urandom(50))
            await store.log.append(data)
            blobs[await store.blobs.put("half.1", data * 100)] = data * 100
            if BEHIND in trio.processes:
                await trio.wait_until_level()

        await trio.make_leader(LEADER)
        await write()
        trio.pause(BEHIND)
        before = trio.copy_disk(BEHIND, tmp_path / "before")
        trio.resume(BEHIND)
        await write()
        trio.kill(BEHIND)
        for path in map(stream_path, behind.streams):  # as if it never learnt that the last were committed
            shutil.rmtree(behind.data_folder / path)
            shutil.copytree(before / "data" / path, behind.data_folder / path)
        trio.processes[FETCHING].terminate()  # which leaves a snapshot in place of its Raft log
        await asyncio.to_thread(trio.processes[FETCHING].wait)
        trio.kill(FETCHING)
        vouch_for_disk(fetching.folder)
        trio.start(FETCHING)
        await write()
        trio.kill(LEADER, FETCHING)
        lose_messages(fetching)
        trio.swap_disk(LEADER, None)
        held, lacked = read_holdings(behind.data_folder), read_holdings(fetching.data_folder)
        assert all(held[group].last < each.needed for group, each in lacked.items())

        trio.start(*NODES)
        await check_recovery(trio, entries, blobs)


async def test_a_log_is_replayed_only_as_far_as_it_is_known_to_be_committed(tmp_path):
    async with running_trio(tmp_path) as trio:
        store, (_, behind, fetching) = await trio.connect(), trio.nodes
        await trio.make_leader(LEADER)
        await store.log.append(b"committed")
        await trio.wait_until_level()
        trio.processes[FETCHING].terminate()
        await asyncio.to_thread(trio.processes[FETCHING].wait)
        await store.log.append(b"may have been abandoned")
        trio.kill(*NODES)

        lose_messages(behind)
        [group] = [group for group, each in read_holdings(behind.data_folder).items() if each.stream == "LOG"]
        for path in stream_path("LOG"), raft_path(group):
            shutil.copytree(behind.data_folder / path, tmp_path / "scratch/copied" / path)
        folder = await replay(fetching, tmp_path / "scratch/copied", group)
        messages = b"".join(path.read_bytes() for path in folder.rglob("*.blk"))
        assert b"committed" in messages and b"abandoned" not in messages


async def test_no_new_connection_can_take_the_ports_of_a_replays_servers(tmp_path, monkeypatch):
    def try_the_ports_first(node) -> None:
        for port in node.address.port, node.address.route_port:
            with socket.socket() as connection, pytest.raises(OSError, match="in use"):
                connection.bind((node.address.host, port))
        write_configuration(node)

    monkeypatch.setattr("fleettune.store.replay.write_configuration", try_the_ports_first)
    await test_a_log_is_replayed_only_as_far_as_it_is_known_to_be_committed(tmp_path)


async def test_a_log_with_another_leaders_entry_at_the_snapshot_is_not_replayed(tmp_path):
    """A later term does not prove that a log has what was committed: its leader may have been deposed in turn."""
    async with running_trio(tmp_path) as trio:
        store, (_, behind, fetching) = await trio.connect(), trio.nodes
        await store.log.append(b"abandoned")
        await trio.wait_until_level()
        trio.processes[FETCHING].terminate()
        await asyncio.to_thread(trio.processes[FETCHING].wait)
        trio.kill(*NODES)

        [(group, held)] = [each for each in read_holdings(fetching.data_folder).items() if each[1].stream == "LOG"]
        term, index = held.snapshot
        snapshot = fetching.data_folder / raft_path(group) / f"snapshots/snap.{term}.{index}"
        for other in set(snapshot.parent.iterdir()) - {snapshot}:
            other.unlink()
        snapshot.rename(snapshot.with_name(f"snap.{term - 1}.{index}"))
        lose_messages(behind)
        for path in stream_path("LOG"), raft_path(group):
            shutil.copytree(behind.data_folder / path, tmp_path / "scratch/copied" / path)
        with pytest.raises(ValueError, match="has no entry"):
            await replay(fetching, tmp_path / "scratch/copied", group)


async def test_what_a_killed_replay_has_left_is_deleted_at_the_next_start(tmp_path):
    async with running_trio(tmp_path) as trio:
        await trio.wait_until_level()
        trio.kill(FETCHING)
        (scratch := trio.nodes[FETCHING].data_folder / "transfer/copied").mkdir(parents=True)
        trio.start(FETCHING)
        async with asyncio.timeout(120):
            while not trio.server(FETCHING):
                await asyncio.sleep(0.05)
        assert not scratch.exists()
