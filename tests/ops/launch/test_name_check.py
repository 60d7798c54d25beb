"""A name belongs to the machine that others reach by it, and its only live server never stays stopped."""

import asyncio
import socket
import struct
from collections import defaultdict
from contextlib import asynccontextmanager
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
import uvloop

from fleettune.ops.launch import name_check
from fleettune.ops.launch.deployment import Server
from fleettune.ops.operator import machine
from fleettune.store.context import running
from fleettune.store.presence import Member, announce
from fleettune.store.succession import Replaced
from tests.support.simulation.clock import in_simulated_time

HUB = Server("coordinator", "hub", "127.0.0.2", 1)


class Bus:
    def __init__(self) -> None:
        self._callbacks = defaultdict(list)

    async def subscribe(self, subject, callback) -> None:
        self._callbacks[subject].append(callback)

    async def publish(self, subject, data) -> None:
        for callback in self._callbacks[subject]:
            callback(data)


class Unreached(Server):
    """Its own resolver finds its name at one of its addresses, yet no call to that name arrives."""

    listen_host = "127.0.0.3"


@pytest.mark.parametrize(
    ("kind", "caller", "is_reached"),
    [(Server, HUB, True), (Unreached, HUB, False), (Server, Server("coordinator", "own", "127.0.0.1", 1), False)],
    ids=["it has the name", "it was replaced", "only its own machine calls"],
)
async def test_a_machine_has_a_name_only_if_another_machines_call_arrives(kind, caller, is_reached, monkeypatch):
    monkeypatch.setattr(name_check, "CALL_S", 30 if is_reached else 0.3)
    with socket.socket() as reserved:
        reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reserved.bind(("127.0.0.1", 0))
        server, bus = kind("aggregator", "a", *reserved.getsockname()), Bus()
        deployment = SimpleNamespace(servers={"a": server, "hub": HUB}, of_role=lambda _: [server, HUB])
        async with running(name_check.call_names(bus, deployment, caller)):
            await asyncio.sleep(0)
            assert await name_check.is_reached(bus, deployment, server) == is_reached
        reserved.listen()  # the port is free for the server


@asynccontextmanager
async def replaced_server(folder, monkeypatch, is_up):
    """Under `up`, while its successor beats."""

    async def keep_running():
        if supervised.keep_running.call_count == 1:
            raise Replaced.of("a")
        await asyncio.Future()

    store = Mock(bus=Bus(), close=AsyncMock(), log=AsyncMock(), blobs=Mock(keys=AsyncMock(return_value=[])))
    monkeypatch.setattr(name_check.Store, "connect", AsyncMock(return_value=store))
    monkeypatch.setattr(name_check, "is_reached", AsyncMock(return_value=False))
    supervised = Mock(folder=folder, server=Server("split", "a", "a.test", 1))
    supervised.keep_running = AsyncMock(side_effect=keep_running)
    successor = asyncio.create_task(announce(store, lambda: Member("split", "a", "", 1)))
    bystander = announce(store, lambda: Member("split", "b", "", 2))
    async with running(machine.Machine._keep(Mock(_is_up=is_up), Mock(), supervised), bystander):
        yield supervised.keep_running, successor
    successor.cancel()


@pytest.mark.parametrize("is_up", [True, False], ids=["at work", "while starting"])
@pytest.mark.parametrize("change", ["the successor falls silent", "the name is given back"])
@in_simulated_time
async def test_up_keeps_a_replaced_server_stopped_only_while_another_has_its_name(change, is_up, tmp_path, monkeypatch):
    async with replaced_server(tmp_path, monkeypatch, is_up) as (starts, successor):
        await asyncio.sleep(600)
        assert starts.call_count == 1
        if change == "the name is given back":
            name_check.is_reached.return_value = True
        else:
            successor.cancel()
        await asyncio.sleep(16)
        assert starts.call_count == 2


@in_simulated_time
async def test_a_replaced_server_does_not_start_on_a_store_that_was_emptied_for_a_restore(tmp_path, monkeypatch):
    async with replaced_server(tmp_path, monkeypatch, is_up=True) as (starts, successor):
        last_sequence = name_check.Store.connect.return_value.log.last_sequence
        successor.cancel()
        for last_sequence.return_value, expected in (0, 1), (9, 2):
            await asyncio.sleep(600)
            assert starts.call_count == expected


def test_a_greeting_whose_connection_is_reset_before_it_is_written_ends_no_server(monkeypatch):
    async def reset_at_once(host: str, port: int):
        reader, writer = await connect(host, port)
        accepted, _ = listener.accept()
        accepted.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        accepted.close()
        with pytest.raises(ConnectionResetError):
            await reader.read()
        resets.append(writer.is_closing())
        return reader, writer

    connect, resets = asyncio.open_connection, []
    monkeypatch.setattr(asyncio, "open_connection", reset_at_once)
    monkeypatch.setattr(name_check, "CALL_S", 60)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        uvloop.run(name_check._greet(Server("coordinator", "hub", *listener.getsockname())))
    assert resets == [True]
