"""Finds what would keep a server from starting on a changed cluster file, while its predecessor still runs."""

import asyncio
from collections.abc import Sequence

from fleettune.errors import UserError
from fleettune.ops.launch.cluster import Cluster, Server
from fleettune.ops.launch.keys import lacking_keys
from fleettune.ops.launch.serve import Wiring, context_of, store_node_of
from fleettune.split.server import pool_for
from fleettune.store.client import Store
from fleettune.store.context import check_terms
from fleettune.store.follower import Ledger
from fleettune.store.node import check_place

_PATIENCE_S = 30.0


async def check_servers(cluster: Cluster, servers: Sequence[Server]) -> None:
    if lacking := lacking_keys(cluster, servers):
        raise UserError(f"{lacking[0].name} has no keys in {cluster.keys_of(lacking[0])}: mend `keys`, or copy them.")
    for server in servers:
        if server.role == "store":
            check_place(store_node_of(cluster, server, Wiring(server.port, cluster.store_addresses)))
    if others := [server for server in servers if server.role != "store"]:
        await _check_against_ledger(cluster, others)


async def _check_against_ledger(cluster: Cluster, servers: Sequence[Server]) -> None:
    """With a server's keys, since the operator's may be on another machine."""
    try:
        async with asyncio.timeout(_PATIENCE_S):
            store = await Store.connect(cluster.store_addresses, cluster.keys_of(servers[0]))
    except TimeoutError:
        nodes = ", ".join(cluster.store_addresses[0])
        raise UserError(f"The store does not answer at {nodes}: mend the store, or its addresses.") from None
    try:
        contexts = [context_of(cluster, server, server.port, store) for server in servers]
        if any(server.role == "split" for server in servers):
            pool_for(contexts[0], cluster.split)
        terms = await asyncio.to_thread(lambda: contexts[0].terms)
        async with Ledger.following(store) as ledger:
            check_terms(terms, ledger.state.terms or terms)
    finally:
        await store.close()
