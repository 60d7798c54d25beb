"""Which store nodes lead and which lag, asked of the store itself."""

import asyncio
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from fleettune.ops.launch.deployment import Deployment, Server
from fleettune.store.errors import StoreUnavailable
from fleettune.store.layout import LOG_STREAM, Address, streams_of
from fleettune.store.link import Link
from fleettune.store.stream import Stream
from fleettune.store.tls import tls_context

_PATIENCE_S = 1.0
_HEARD_WITHIN_NS = 1.5e9


class StoreHealth:
    def __init__(self, deployment: Deployment, keys: Path) -> None:
        self._groups = deployment.store_groups
        self._links = [[Link(Address(n.host, n.port), tls_context(keys)) for n in group] for group in self._groups]

    async def close(self) -> None:
        await asyncio.gather(*(link.close() for links in self._links for link in links))

    async def ask(self) -> tuple[Counter[str], set[str]]:
        """A weight for each leader, the log's first; and the nodes that are not known to be up to date."""
        leading: Counter[str] = Counter()
        lagging: set[str] = set()
        for number, (group, links) in enumerate(zip(self._groups, self._links, strict=True)):
            for name in streams_of(number):
                try:
                    replicas = (await Stream(name, links, _PATIENCE_S).call("INFO", {}, _PATIENCE_S))["cluster"]
                except StoreUnavailable:
                    lagging.update(node.name for node in group)
                    continue
                leader = _node(group, replicas["leader"])
                leading[leader] += 2 if name == LOG_STREAM else 1
                level = [r for r in replicas.get("replicas", []) if r["current"] and 0 < r["active"] < _HEARD_WITHIN_NS]
                lagging |= {node.name for node in group} - {leader, *(_node(group, r["name"]) for r in level)}
        return leading, lagging


def _node(group: Sequence[Server], name_in_raft: str) -> str:
    return group[int(name_in_raft.rpartition("-")[2])].name
