"""The log, the blobs and the bus on a healthy store; its quotas; and who may come in."""

import asyncio
import os
import ssl
import time
from contextlib import aclosing
from dataclasses import replace

import psutil
import pytest

from fleettune.errors import UserError
from fleettune.store.blobs.calls import PROTOCOL, Request, frame
from fleettune.store.client import Store
from fleettune.store.errors import StoreFull
from fleettune.store.node import run_store_node
from fleettune.store.startup.gate import vouch_for_disk
from fleettune.store.tls import STORE_NAME, tls_context
from tests.support.store import running_trio
from tests.support.store_traffic import read_log


async def test_followers_get_one_order_from_wherever_and_whenever_they_begin(tmp_path):
    async with running_trio(tmp_path) as trio:
        store, other = await trio.connect(), await trio.connect()
        live = asyncio.create_task(read_log(other, 6001))
        writes = [b"%d" % number for number in range(6000)]
        async with aclosing(store.log.follow(0)) as sluggish:
            await store.log.append(b"")
            first = await anext(sluggish)
            for start in range(0, len(writes), 200):  # more than a follower keeps while it is not looking
                await asyncio.gather(*map(store.log.append, writes[start : start + 200]))
            log = [first] + [await anext(sluggish) for _ in writes]
        assert await live == log == await read_log(other)
        assert [entry.sequence for entry in log] == list(range(1, 6002))
        assert sorted(entry.data for entry in log) == sorted([b"", *writes])
        assert abs(log[-1].time - time.time()) < 600
        async with aclosing(other.log.follow(4000)) as late:
            assert await anext(late) == log[4000]


async def test_a_later_group_takes_its_share_of_the_blobs_and_is_watched_like_the_first(tmp_path):
    async with (
        running_trio(tmp_path / "a") as first,
        running_trio(tmp_path / "b", group=1, authority=first.authority) as second,
    ):
        first.stores.append(store := await Store.connect([first.addresses, second.addresses], first.credentials_folder))
        contents = [bytes([size]) * size for size in range(24)]
        keys = [await store.blobs.put("half.7", data) for data in contents]
        assert [await store.blobs.get(key) for key in keys] == contents
        assert await store.blobs.keys() == sorted(keys)
        assert 0 < len(await (await first.connect()).blobs.keys()) < len(keys)
        await store.blobs.delete(*keys[1:])
        assert await store.blobs.keys() == keys[:1]

        second.kill(0)
        await first.wait_until_level()
        async with asyncio.timeout(60):
            while await store.reachable() != {*first.addresses, *second.addresses[1:]}:
                await asyncio.sleep(0.1)
        with pytest.raises(UserError, match="is that of store node 1 of group 2"):
            await run_store_node(replace(second.nodes[0], group=0))
        vouch_for_disk(second.nodes[0].folder)


async def test_the_bus_delivers_once_and_in_order_to_every_subscriber(tmp_path):
    async with running_trio(tmp_path) as trio:
        sender, heard = await trio.connect(), ([], [], [])
        for inbox, subject in zip(heard, ("load", "load", "other"), strict=True):
            await (listener := await trio.connect()).bus.subscribe(subject, inbox.append)
        await listener.log.append(b"a round trip, by which the subscriptions have arrived")
        await asyncio.sleep(1)
        messages = [b"%d" % number for number in range(100)]
        for message in messages:
            await sender.bus.publish("load", message)
        async with asyncio.timeout(30):
            while messages[-1] not in heard[0] or messages[-1] not in heard[1]:
                await asyncio.sleep(0.2)
        assert heard == (messages, messages, [])


async def test_a_full_quota_refuses_keeps_what_it_has_and_leaves_the_log_its_share(tmp_path):
    async with running_trio(tmp_path, max_bytes=8 << 20) as trio:
        store, blobs, entries = await trio.connect(), {}, []
        with pytest.raises(StoreFull):
            while True:
                data = os.urandom(500_000)
                blobs[await store.blobs.put("half.1", data)] = data
        with pytest.raises(StoreFull):
            while True:
                await store.log.append(data := os.urandom(100_000))
                entries.append(data)
        assert (len(blobs), len(entries)) == (12, 20)

        trio.kill(0, 1, 2)  # a lower quota must not make NATS drop anything
        trio.nodes = [replace(node, max_bytes=1 << 20) for node in trio.nodes]
        trio.start(0, 1, 2)
        await trio.wait_until_level()
        await asyncio.sleep(2)
        assert [entry.data for entry in await read_log(store)] == entries
        assert {key: await store.blobs.get(key) for key in await store.blobs.keys()} == blobs
        await store.blobs.delete(*blobs)
        await store.blobs.put("half.2", os.urandom(500_000))


@pytest.mark.parametrize(("port_offset", "protocol"), [(0, "nats"), (0, PROTOCOL), (2, "nats")])
async def test_only_servers_get_in(tmp_path, port_offset, protocol):
    async def greeting(role: str | None) -> bytes:
        trio.authority.issue(role or "split", "visitor").save(tmp_path / "visitor")
        tls = tls_context(tmp_path / "visitor")
        if role is None:
            tls = ssl.create_default_context(cafile=tmp_path / "visitor" / "servers-ca.pem")
        tls.set_alpn_protocols([protocol])
        address = trio.nodes[0].address
        try:
            reader, writer = await asyncio.open_connection(
                address.host, address.port + port_offset, ssl=tls, server_hostname=STORE_NAME
            )
            try:
                writer.write(frame(Request("report")) if protocol == PROTOCOL else b"")
                return await reader.read(1)
            finally:
                writer.transport.abort()
        except OSError:
            return b""

    async with running_trio(tmp_path) as trio:
        await trio.connect()
        assert await greeting("store") != b""
        assert await greeting("device") == await greeting(None) == b""


async def test_a_disk_is_refused_in_another_place_and_still_good_in_its_own(tmp_path):
    async with running_trio(tmp_path) as trio:
        store = await trio.connect()
        await store.log.append(b"kept")
        await trio.wait_until_level()
        trio.kill(0, 1, 2)
        for moved in ({"index": 1}, {"group": 1, "groups": 2}, {"groups": 2}):
            with pytest.raises(UserError, match="is that of store node 1 of group 1 of 1"):
                await asyncio.wait_for(run_store_node(replace(trio.nodes[0], **moved)), 30)
        trio.start(0, 1, 2)
        assert [entry.data for entry in await read_log(await trio.connect())] == [b"kept"]


async def test_the_server_dies_with_its_node_and_a_folder_or_port_has_one_user(tmp_path):
    async with running_trio(tmp_path) as trio:
        await trio.wait_until_level()
        with pytest.raises(UserError, match="cannot listen"):
            await run_store_node(replace(trio.nodes[0], folder=tmp_path / "other"))
        with pytest.raises(UserError, match="Another store node"):
            await run_store_node(trio.nodes[0])

        server = trio.server(0)
        trio.processes[0].kill()
        async with asyncio.timeout(30):
            while server.is_running() and server.status() != psutil.STATUS_ZOMBIE:
                await asyncio.sleep(0.1)
