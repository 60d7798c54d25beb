"""A client behind a slow link reads the log: a reply that is arriving is not given up."""

import asyncio
import os
from contextlib import ExitStack

from fleettune.store import link
from fleettune.store.client import Store
from tests.support.slow_link import slow_link
from tests.support.store import NODES, reserve_ports, running_trio
from tests.support.store_traffic import read_log


async def test_a_reply_that_takes_longer_than_every_timeout_arrives(tmp_path, monkeypatch):
    async with running_trio(tmp_path) as trio:
        near, entries = await trio.connect(), [os.urandom(900_000) for _ in range(2)]
        await asyncio.gather(*map(near.log.append, entries))
        monkeypatch.setattr(link, "_PING_S", 1)
        with ExitStack() as claims:
            ports = [reserve_ports(claims) for _ in NODES]
            async with slow_link({ports[index]: trio.nodes[index].address.port for index in NODES}, 200_000):
                far = await Store.connect([[f"127.0.0.1:{port}" for port in ports]], trio.credentials_folder)
                trio.stores.append(far)
                assert sorted(entry.data for entry in await read_log(far, 2)) == sorted(entries)
                assert await far.blobs.get(await near.blobs.put("half.1", b"by the same port")) == b"by the same port"
