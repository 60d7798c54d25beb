"""Each device's latest fingerprint and sighting, in the coordinators' memory and nowhere else.

A device sends them with every check-in, so what a restart or a lost message forgets comes back by itself.
"""

import asyncio
from typing import NamedTuple, NoReturn

import msgspec

from fleettune.ledger.state import State
from fleettune.store.bus import Bus
from fleettune.wire import fleet_pb2 as pb

SUBJECT = "fingerprints"
SHARE_EVERY_S = 0.05


class Sighting(NamedTuple):
    """What a device makes of the centres, which are named by their index."""

    nearest: int
    examples: int
    evidence: bytes
    """For each centre, as `wire.encode_evidence` gives it."""


class Witness(NamedTuple):
    fingerprint: bytes
    sighting: Sighting


class Report(NamedTuple):
    fingerprint: bytes
    grouping: int = 0
    """Of the centres that it held."""
    sighting: Sighting | None = None
    is_stray: bool = False
    is_surely_stray: bool = False

    @classmethod
    def of(cls, request: pb.CheckInRequest, grouping: int) -> "Report":
        seen = request.sighting
        sighting = Sighting(seen.nearest, seen.examples, seen.evidence[:256]) if request.HasField("sighting") else None
        return cls(request.fingerprint, grouping, sighting, request.is_stray, request.is_surely_stray)


_decode = msgspec.msgpack.Decoder(dict[str, Report]).decode


class FingerprintCache:
    def __init__(self) -> None:
        self.changes = 0
        self._latest: dict[str, Report] = {}
        self._unshared: dict[str, Report] = {}

    def note(self, device: str, report: Report) -> None:
        self._keep({device: report})
        self._unshared[device] = report

    def is_heard(self, device: str, state: State) -> bool:
        """Whether it has weighed the present centres."""
        return device in self._latest and self._latest[device].grouping == state.grouping

    def of_enrolled(self, state: State) -> dict[str, Report]:
        """The reports of enrolled devices. Any others are dropped."""
        self._latest = {
            name: report
            for name, report in self._latest.items()
            if (device := state.devices.get(name)) and not device.revoked
        }
        return dict(self._latest)

    async def share(self, bus: Bus) -> NoReturn:
        """Exchanges fingerprints with the other coordinators, since any of them may become the leader."""
        await bus.subscribe(SUBJECT, lambda data: self._keep(_decode(data)))
        while True:
            await asyncio.sleep(SHARE_EVERY_S)
            if self._unshared:
                news, self._unshared = self._unshared, {}
                await bus.publish(SUBJECT, msgspec.msgpack.encode(news))

    def _keep(self, news: dict[str, Report]) -> None:
        self.changes += any(self._latest.get(device) != report for device, report in news.items())
        self._latest |= news
