"""Which store nodes lead and which lag, asked of the store itself."""

import asyncio
from collections import Counter
from pathlib import Path

from fleettune.ops.launch.deployment import Deployment
from fleettune.store.errors import StoreUnavailable
from fleettune.store.layout import Address
from fleettune.store.link import Link
from fleettune.store.log import status_of_node
from fleettune.store.stream import Stream, index_of
from fleettune.store.tls import tls_context

_PATIENCE_S = 1.0
_HEARD_WITHIN_NS = 1.5e9


class StoreHealth:
    def __init__(self, deployment: Deployment, keys: Path) -> None:
        self._nodes = deployment.store_groups[0]
        self._stream = Stream([Link(Address(n.host, n.port), tls_context(keys)) for n in self._nodes], _PATIENCE_S)

    async def close(self) -> None:
        await asyncio.gather(*(link.close() for link in self._stream.links))

    async def ask(self) -> tuple[Counter[str], set[str]]:
        """A weight for the log's leader; and the nodes of its group that are not known to be up to date."""
        names = [node.name for node in self._nodes]
        try:
            cluster = (await self._stream.call("INFO", {}, _PATIENCE_S))["cluster"]
            status = await status_of_node(self._stream.links[leader := index_of(cluster["leader"])], _PATIENCE_S)
        except StoreUnavailable:
            return Counter(), set(names)
        heard = [r for r in cluster.get("replicas", []) if r["current"] and 0 < r["active"] < _HEARD_WITHIN_NS]
        level = {leader, *(index_of(each["name"]) for each in heard)}.intersection(status.current)
        return Counter([names[leader]]), {name for index, name in enumerate(names) if index not in level}
