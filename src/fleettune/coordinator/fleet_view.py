"""All that a coordinator knows of the fleet: the ledger and the heartbeats."""

import asyncio
import time
from dataclasses import dataclass, field
from typing import NoReturn

from fleettune.coordinator.clusters.fingerprints import FingerprintCache
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.store.follower import Ledger
from fleettune.store.presence import Member, Roster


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

    async def refresh(self) -> NoReturn:
        while True:
            self.servers = self.split_servers.serving()
            await asyncio.sleep(0.1)

    async def keep_census(self) -> NoReturn:
        """Spends a fiftieth of the time at most, whatever the fleet's size."""
        sequence = 0
        while True:
            started, state = time.thread_time(), self.ledger.state
            if state.sequence != sequence:
                self.census, sequence = FleetCensus.of(state, self.census), state.sequence
            await asyncio.sleep(max(0.1, 50 * (time.thread_time() - started)))

    def aggregator_addresses(self, owner: str | None = None) -> list[str]:
        return [
            member.address for member in sorted(self.aggregators.serving(), key=lambda member: member.name != owner)
        ]
