"""Whether a server's name leads to this machine, as other machines find by calling it.

The machine's own resolver cannot tell: its hosts file may have its name, and behind NAT the address is not its own.
"""

import asyncio
import time
from contextlib import closing, suppress
from pathlib import Path
from typing import NoReturn

from fleettune.errors import UserError
from fleettune.ops.launch.deployment import Deployment, Server
from fleettune.store.bus import Bus
from fleettune.store.client import Store
from fleettune.store.errors import StoreUnavailable
from fleettune.store.presence import BEAT_S, Roster
from fleettune.store.snapshots import check_is_whole

CALL_S = 1.0
_SUBJECT = "name-checks"
_GREETING = b"Your name leads here.\n"


def callers(deployment: Deployment) -> list[Server]:
    """The servers that call a name on request. Split servers may be a thousand, so only two of them do."""
    splits = deployment.of_role("split")
    return [*deployment.of_role("coordinator"), *deployment.of_role("aggregator"), *splits[:1], *splits[-1:]]


async def call_names(bus: Bus, deployment: Deployment, own: Server) -> NoReturn:
    """Greets each server that asks, at the address in the deployment file, unless it has this machine's name."""
    asking = asyncio.Queue[bytes]()
    others = {name.encode(): server for name, server in deployment.servers.items() if server.host != own.host}
    await bus.subscribe(_SUBJECT, asking.put_nowait)
    async with asyncio.TaskGroup() as calls:
        while True:
            if server := others.get(await asking.get()):
                calls.create_task(_greet(server))


async def is_reached(bus: Bus, deployment: Deployment, server: Server) -> bool:
    """Whether another machine's call to the server arrives here. It needs the server's port, so that must be free."""
    if all(each.host == server.host for each in callers(deployment)):
        return False
    greeted = asyncio.Event()

    async def hear(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with closing(writer), suppress(OSError, EOFError):
            if await asyncio.wait_for(reader.readexactly(len(_GREETING)), CALL_S) == _GREETING:
                greeted.set()

    with suppress(OSError), closing(await asyncio.start_server(hear, server.listen_host, _port(server))):
        await bus.publish(_SUBJECT, server.name.encode())
        await asyncio.wait_for(greeted.wait(), CALL_S)
    return greeted.is_set()


async def wait_for_name(deployment: Deployment, server: Server, silent_s: float) -> None:
    """Returns once a replaced server should run again: its name leads here, or nobody has used it for that long."""
    store = await Store.connect(deployment.store_addresses, deployment.keys_of(server))
    try:
        roster, heard_at = await Roster.of(store, server.role), time.monotonic()
        while time.monotonic() < heard_at + silent_s and not await is_reached(store.bus, deployment, server):
            await asyncio.sleep(BEAT_S)
            if any(each.name == server.name for each in roster.alive()):
                heard_at = time.monotonic()
    finally:
        await store.close()
    await wait_for_a_ledger(deployment.store_addresses, deployment.keys_of(server))


async def wait_for_a_ledger(addresses: list[list[str]], keys: Path) -> None:
    """A server that began afresh at once would write a new ledger into a store that was emptied for a restore."""
    while True:
        with suppress(StoreUnavailable, UserError):
            store = await Store.connect(addresses, keys)
            try:
                if await store.log.last_sequence():
                    return await check_is_whole(store)
            finally:
                await store.close()
        await asyncio.sleep(BEAT_S)


async def _greet(server: Server) -> None:
    with suppress(OSError, RuntimeError):  # uvloop raises the second for a write after a reset
        _, writer = await asyncio.wait_for(asyncio.open_connection(server.host.strip("[]"), _port(server)), CALL_S)
        writer.write(_GREETING)
        writer.close()


def _port(server: Server) -> int:
    return server.peer_port if server.role == "split" else server.port
