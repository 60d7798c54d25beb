"""Finds what would keep a server from starting on a changed deployment file, while its predecessor still runs."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress

from fleettune.coordinator.model_downloads import read_gguf
from fleettune.errors import UserError
from fleettune.ops.launch.deployment import Deployment, Server
from fleettune.ops.launch.disks import check_bucket_is_its_own
from fleettune.ops.launch.keys import lacking_keys
from fleettune.ops.launch.serve import Wiring, context_of, store_node_of
from fleettune.split.server import pool_for
from fleettune.store.client import Store
from fleettune.store.context import check_terms
from fleettune.store.disk_probe import in_time
from fleettune.store.folder_format import check_format
from fleettune.store.follower import Ledger
from fleettune.store.node import check_place
from fleettune.upgrade.staging import check_is_not_swapping

_PATIENCE_S = 30.0


async def check_servers(deployment: Deployment, servers: Sequence[Server]) -> None:
    if lacking := lacking_keys(deployment, servers):
        raise UserError(
            f"{lacking[0].name} has no keys in {deployment.keys_of(lacking[0])}: mend `keys`, or copy them."
        )
    for server in servers:
        if server.role == "store":
            check_format(deployment.folder(server))
            check_place(store_node_of(deployment, server, Wiring(server.port, deployment.store_addresses)))
    check_bucket_is_its_own(deployment, servers)
    if others := [server for server in servers if server.role != "store"]:
        await _check_against_ledger(deployment, others)


def check_stored_formats(deployment: Deployment, servers: Sequence[Server]) -> None:
    check_is_not_swapping(deployment.data)
    for node in (server for server in servers if server.role == "store"):
        with suppress(OSError):  # the node reports a disk that cannot be read, and checks it once it can
            in_time(check_format, deployment.folder(node))


async def _check_against_ledger(deployment: Deployment, servers: Sequence[Server]) -> None:
    """Checks the file against the ledger. It uses a server's keys, since the operator's may be on another machine."""
    try:
        async with asyncio.timeout(_PATIENCE_S):
            store = await Store.connect(deployment.store_addresses, deployment.keys_of(servers[0]))
    except TimeoutError:
        nodes = ", ".join(deployment.store_addresses[0])
        raise UserError(f"The store does not answer at {nodes}: mend the store, or its addresses.") from None
    try:
        contexts = [context_of(deployment, server, Wiring(server.port, []), store) for server in servers]
        if any(server.role == "split" for server in servers):
            pool_for(contexts[0], deployment.split)
        if any(server.role == "coordinator" for server in servers):
            await asyncio.to_thread(read_gguf, deployment.model_gguf, contexts[0].base)
        terms = await asyncio.to_thread(lambda: contexts[0].terms)
        async with Ledger.following(store, _PATIENCE_S) as ledger:
            check_terms(terms, ledger.state.terms or terms)
    finally:
        await store.close()
