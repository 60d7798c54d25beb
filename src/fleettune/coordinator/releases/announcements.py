"""Tells an idle device what has been released, and when it is its turn to fetch that."""

import zlib

from fleettune.ledger.state import State
from fleettune.wire import fleet_pb2 as pb


def announce(hello: pb.HelloReply, state: State, device: str, fleet_s: float, now: float) -> None:
    """Turns are spread over `fleet_s`, the time that the whole fleet's downloads may take."""
    hello.cluster = state.devices[device].cluster or ""
    hello.reviewed = state.reviewed
    if hello.reviewed or state.round.open:
        live = ((name, cluster.released) for name, cluster in state.clusters.items() if not cluster.ended)
        hello.released.update({name: version.number for name, version in live if version.weights})
        turn = zlib.crc32(device.encode()) / 2**32
        hello.fetch_in_s = max(0.0, state.released_at + turn * fleet_s - now)
