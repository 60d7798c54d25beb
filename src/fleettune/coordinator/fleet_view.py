"""All that a coordinator knows of the fleet: the ledger and the heartbeats."""

import asyncio
import math
import random
import time
from collections import deque
from dataclasses import dataclass, field
from typing import NoReturn

from fleettune.coordinator.admission.pacing import Load
from fleettune.coordinator.clusters.fingerprints import FingerprintCache
from fleettune.coordinator.clusters.stored_centres import CentreCache
from fleettune.coordinator.holds import Holds
from fleettune.coordinator.rounds.census import FleetCensus
from fleettune.coordinator.rounds.company import Company
from fleettune.coordinator.rounds.usual import UNKNOWN, Usual
from fleettune.ledger.state import Cluster
from fleettune.model.recipe import Recipe
from fleettune.store.follower import Ledger
from fleettune.store.presence import LOST_AFTER_S, Member, Roster, Sizes

TICKETS_OUTLAST_S = 10.0
"""How long after a revocation earlier tickets still serve, so that other devices seldom need a new one."""


@dataclass
class FleetView:
    ledger: Ledger
    coordinators: Roster
    split_servers: Roster
    aggregators: Roster
    sizes: Sizes | None = None
    census: FleetCensus = field(default_factory=FleetCensus)
    fingerprints: FingerprintCache = field(default_factory=FingerprintCache)
    centres: CentreCache = field(default_factory=CentreCache)
    servers: list[Member] = field(default_factory=list)
    """The split servers that take new legs."""
    trouble: str = ""
    """Why the servers can begin no leg, whoever asks."""
    troubled_at: float = -math.inf
    full_at: float = -math.inf
    """When no split server last wanted a leg."""
    holds: Holds = field(default_factory=Holds)
    revocations: int = 0
    _revocations_due: deque[tuple[float, int]] = field(default_factory=lambda: deque([(0.0, 0)]))
    _is_intake_behind: bool = False
    _looked_at: float = -math.inf
    _counted: int = 0
    _count_again_at: float = 0.0

    @property
    def slots(self) -> int:
        return sum(server.slots for server in self.servers)

    @property
    def cores(self) -> int:
        return sum(server.cores for server in self.servers)

    def fit_servers(self) -> list[Member]:
        """Those that do not answer some cluster's owner are left out, unless there are no others."""
        fit = [server for server in self.split_servers.serving() if server.accepts(self.sizes)]
        owners = {cluster.owner for cluster in self.ledger.state.clusters.values()}
        missed = {name for each in self.aggregators.alive() if each.name in owners for name in each.unanswering}
        return [server for server in fit if server.name not in missed] or fit

    async def refresh(self) -> NoReturn:
        while True:
            self.look_at_servers()
            await asyncio.sleep(0.1)

    def look_at_servers(self) -> None:
        """A time in which this coordinator did not run counts as trouble too."""
        now, self.servers = self.ledger.now(), self.fit_servers()
        if not self.slots:
            self.trouble = "no split server is serving"
        elif not self.aggregators.serving():
            self.trouble = "no aggregator is serving"
        else:
            self.trouble = "the aggregators have a backlog of updates" if self.is_intake_behind() else ""
        if self.trouble or now > self._looked_at + LOST_AFTER_S:
            self.troubled_at = now
        if not any(server.wants for server in self.servers):
            self.full_at = now
        self._looked_at = now

    def is_intake_behind(self) -> bool:
        """Any aggregator takes any update, so it is only when devices queue at all of them.

        Silence changes nothing, since one that is far behind also beats late.
        """
        if aggregators := self.aggregators.serving():
            self._is_intake_behind = all(each.waiting for each in aggregators)
        return self._is_intake_behind

    async def keep_census(self) -> NoReturn:
        while True:
            self._count()
            await asyncio.sleep(0.1)

    def usual(self, cluster: str) -> Usual:
        self._count()
        is_tonights = self.census.round == self.ledger.state.round.number
        return self.census.usual.get(cluster, UNKNOWN) if is_tonights else UNKNOWN

    def allowance(self, cluster: str) -> float:
        """0 until the cluster's roll call."""
        return self.ledger.state.clusters[cluster].allowance

    def company(self, cluster: str) -> Company | None:
        """None until a census of this round has counted the cluster."""
        self._count()
        return self.census.companies.get(cluster) if self.census.round == self.ledger.state.round.number else None

    def load(self, name: str | None, recipe: Recipe) -> Load:
        cluster, (examples, devices) = self.ledger.state.clusters.get(name or ""), self.census.expected(name)
        company = self.census.companies.get(name or "")
        return Load(
            examples=examples,
            devices=devices,
            most_passes=company.most_passes if company else 0.0,
            slow_passes=company.slow_passes if company else 0.0,
            trained=cluster.trained if cluster else 0,
            epochs=(cluster.epochs if cluster else 0) or recipe.epochs,
            window_used=self._window_used(cluster) if cluster else 0.0,
        )

    def _window_used(self, cluster: Cluster) -> float:
        if not cluster.allowance:
            return 0.0
        began_at = cluster.roll_called_at
        return (self.ledger.now() - began_at) / max(self.ledger.state.round.last_call - began_at, 1.0)

    def _count(self) -> None:
        """Takes a census if there is news, but spends a fiftieth of the time at most, whatever the fleet's size."""
        state = self.ledger.state
        if state.sequence != self._counted and time.monotonic() >= self._count_again_at:
            started = time.thread_time()  # a system call, which most callers are spared
            self.census, self._counted = FleetCensus.of(state, self.census), state.sequence
            self._count_revocations()
            self._count_again_at = time.monotonic() + 50 * (time.thread_time() - started)

    def _count_revocations(self) -> None:
        """A key that another has replaced counts as revoked."""
        count = sum(each.revoked + len(each.keys[1:]) for each in self.ledger.state.devices.values())
        if count != self.revocations:
            self.revocations = count
            self._revocations_due.append((time.monotonic() + TICKETS_OUTLAST_S, count))

    def enforced_revocations(self) -> int:
        """The count of a little while ago. Split servers, which read no ledger, refuse tickets that have less."""
        due = self._revocations_due
        while len(due) > 1 and due[1][0] <= time.monotonic():
            due.popleft()
        return due[0][1]

    def aggregator_addresses(self, owner: str | None = None) -> list[str]:
        """A device tries the first, and then the others at random."""
        serving, owners = self.aggregators.serving(), {each.owner for each in self.ledger.state.clusters.values()}
        first = first_for_updates([member.name for member in serving], owners, owner)
        return [member.address for member in sorted(serving, key=lambda member: member.name != first)]


def first_for_updates(aggregators: list[str], owners: set[str | None], owner: str | None) -> str | None:
    """The cluster's owner, which then need not read the update back from the store. But intake delays an owner's
    steps, so a deployment in which most aggregators own nothing leaves it to those."""
    spare = [name for name in aggregators if name not in owners]
    return random.choice(spare) if 2 * len(spare) > len(aggregators) else owner
