"""All that a coordinator knows of the fleet: the ledger, the heartbeats, and what its own callers have measured."""

import asyncio
import time
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from statistics import median
from typing import NoReturn

from fleettune.coordinator.admission.planning import DevicePace
from fleettune.coordinator.clusters.fingerprints import FingerprintCache
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.store.follower import Ledger
from fleettune.store.presence import Member, Roster
from fleettune.wire import fleet_pb2 as pb

FIRST_PACE = DevicePace(flops_per_s=3e10, round_trip_s=1e-3, bytes_per_s=1e8)
ANY_KIND = ""
FEWEST_VOTES, MOST_VOTES = 3, 512


def usual_paces(votes: Iterable[tuple[str, DevicePace]]) -> dict[str, DevicePace]:
    """The median pace of each kind of device that has enough reports for no single device to decide it."""
    by_kind = defaultdict(list)
    for kind, pace in votes:
        by_kind[kind].append(pace)
        by_kind[ANY_KIND].append(pace)
    return {
        kind: DevicePace(*map(median, zip(*paces, strict=True)))
        for kind, paces in by_kind.items()
        if len(paces) >= FEWEST_VOTES
    }


@dataclass
class FleetView:
    ledger: Ledger
    coordinators: Roster
    split_servers: Roster
    aggregators: Roster
    census: FleetCensus = field(default_factory=FleetCensus)
    fingerprints: FingerprintCache = field(default_factory=FingerprintCache)
    servers: list[Member] = field(default_factory=list)
    """The split servers that take new legs."""
    server_flops_per_s: float = FIRST_PACE.flops_per_s
    _paces: dict[str, tuple[str, DevicePace]] = field(default_factory=dict)
    _usual_paces: dict[str, DevicePace] = field(default_factory=dict)

    async def refresh(self) -> NoReturn:
        while True:
            self._usual_paces = usual_paces(self._paces.values())
            self.servers = self.split_servers.serving()
            if speeds := [server.flops_per_s for server in self.servers if server.flops_per_s]:
                self.server_flops_per_s = median(speeds)
            await asyncio.sleep(0.1)

    async def keep_census(self) -> NoReturn:
        """Spends a fiftieth of the time at most, whatever the fleet's size."""
        sequence = 0
        while True:
            started, state = time.thread_time(), self.ledger.state
            if state.sequence != sequence:
                self.census, sequence = FleetCensus.of(state, self.census), state.sequence
            await asyncio.sleep(max(0.1, 50 * (time.thread_time() - started)))

    def note_pace(self, device: str, request: pb.CheckInRequest) -> None:
        """Keeps one report for each recent caller, however often it calls."""
        if request.pace.flops_per_s:
            self._paces.pop(device, None)
            self._paces[device] = request.kind, self.pace_of(request)
            if len(self._paces) > MOST_VOTES:
                del self._paces[next(iter(self._paces))]

    def pace_of(self, request: pb.CheckInRequest) -> DevicePace:
        """What the device measured or, before its first leg, what is usual for its kind."""
        if (pace := request.pace).flops_per_s:
            return DevicePace(
                max(pace.flops_per_s, 1e6), min(max(pace.round_trip_s, 1e-5), 60), max(pace.bytes_per_s, 1e3)
            )
        return self.usual_pace(request.kind)

    @property
    def knows_paces(self) -> bool:
        return bool(self._usual_paces)

    def usual_pace(self, kind: str) -> DevicePace:
        return self._usual_paces.get(kind) or self._usual_paces.get(ANY_KIND, FIRST_PACE)

    def aggregator_addresses(self, owner: str | None = None) -> list[str]:
        return [
            member.address for member in sorted(self.aggregators.serving(), key=lambda member: member.name != owner)
        ]
