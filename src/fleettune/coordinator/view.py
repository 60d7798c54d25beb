"""All that a coordinator knows of the fleet: the ledger, the heartbeats, and what its own callers have measured."""

import asyncio
import math
import time
from dataclasses import dataclass, field
from statistics import median
from typing import NoReturn

from fleettune.coordinator.census import Census
from fleettune.coordinator.planning import Pace
from fleettune.store.ledger.replica import Ledger
from fleettune.store.presence import Member, Roster
from fleettune.wire import fleet_pb2 as pb

FIRST_PACE = Pace(flops_per_s=3e10, round_trip_s=1e-3, bytes_per_s=1e8)
MAX_KINDS = 64


@dataclass
class View:
    ledger: Ledger
    coordinators: Roster
    split_servers: Roster
    aggregators: Roster
    census: Census = field(default_factory=Census)
    servers: list[Member] = field(default_factory=list)
    """The split servers that take new legs."""
    server_flops_per_s: float = FIRST_PACE.flops_per_s
    _usual_paces: dict[str, Pace] = field(default_factory=dict)

    async def refresh(self) -> NoReturn:
        """Spends a twentieth of the time at most, whatever the fleet's size."""
        sequence = 0
        while True:
            started, state = time.perf_counter(), self.ledger.state
            if state.sequence != sequence:
                self.census, sequence = Census.of(state), state.sequence
            self.servers = self.split_servers.serving()
            if speeds := [server.flops_per_s for server in self.servers if server.flops_per_s]:
                self.server_flops_per_s = median(speeds)
            await asyncio.sleep(max(0.1, 20 * (time.perf_counter() - started)))

    def note_pace(self, request: pb.CheckInRequest) -> None:
        """Keeps a running geometric mean for each kind, which a few very slow devices hardly move."""
        if request.pace.flops_per_s and (request.kind in self._usual_paces or len(self._usual_paces) < MAX_KINDS):
            pace = self.pace_of(request)
            usual = self._usual_paces.get(request.kind, pace)
            self._usual_paces[request.kind] = Pace(
                *(old * math.pow(new / old, 0.1) for old, new in zip(usual, pace, strict=True))
            )

    def pace_of(self, request: pb.CheckInRequest) -> Pace:
        """What the device measured or, before its first leg, what is usual for its kind."""
        if (pace := request.pace).flops_per_s:
            return Pace(max(pace.flops_per_s, 1e6), min(max(pace.round_trip_s, 1e-5), 60), max(pace.bytes_per_s, 1e3))
        return self._usual_paces.get(request.kind) or next(iter(self._usual_paces.values()), FIRST_PACE)

    def aggregator_addresses(self, owner: str | None = None) -> list[str]:
        return [
            member.address for member in sorted(self.aggregators.serving(), key=lambda member: member.name != owner)
        ]
