"""A cluster's owner tells the split servers of each new version, since they do not read the ledger.

Only a hint. A replica that misses one trains on from the weights that it has, and its updates still count.
"""

from collections.abc import Callable

import msgspec

from fleettune.ledger.state import Version
from fleettune.store.client import Store


class Head(msgspec.Struct, frozen=True):
    cluster: str
    version: Version
    holds_until: float
    """It has every update that was saved before this time on the ledger's clock."""
    cycle_ends: float
    peak_rate: float
    progress: float
    progress_per_example: float
    """How far the cluster's night advances with each example that one split server trains."""


_decode = msgspec.msgpack.Decoder(Head).decode


async def announce_head(store: Store, head: Head) -> None:
    await store.bus.publish("heads", msgspec.msgpack.encode(head))


async def follow_heads(store: Store, hear: Callable[[Head], None]) -> None:
    await store.bus.subscribe("heads", lambda data: hear(_decode(data)))
