"""Decides which waiting devices get a slot, and on which split server. Pure functions.

It starts the fewest legs that keep the servers busy, and keeps each cluster on the fewest servers. The slots in use are
read from the ledger, so all coordinators see the same ones without talking to each other.
"""

import random
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import accumulate, cycle
from typing import NamedTuple

from fleettune.coordinator.admission.planning import SLOW_TIMES, LegForecast
from fleettune.ledger.records import Concurrency, Plan
from fleettune.ledger.state import State
from fleettune.store.presence import Member

HAND_IN_CYCLES = 3
"""How long after its end a leg is still taken to hold its slot. So if the aggregators fall behind, the fleet slows."""
IDLE_SHARE = 0.5
"""A server with less than this share of its load takes any cluster's legs."""
LIGHT_SLOTS = 0.75
"""The share of a server's slots that may go to legs too slow to keep it busy, while quicker ones wait."""
COURTESY = 0.2
"""This share of a server's load is reserved for one coordinator, so that coordinators do not race for it."""
LONGEST_AWAY_S = 240
MOST_HASTE = 8


class Candidate(NamedTuple):
    """A waiting device, as the scheduling decision sees it."""

    device: str
    cluster: str
    avoid: str
    work_s: float
    """How long the device needs to finish on an idle server. Devices that need longest go first."""
    forecast: Callable[[], LegForecast]


class Placement(NamedTuple):
    """The decision to give one candidate a slot on one server."""

    candidate: Candidate
    forecast: LegForecast
    server: Member
    step_s: float
    """Its step time when it shares a replica with the other legs there."""
    is_slow: bool


@dataclass(eq=False)
class ServerLoad:
    """One split server's slots and load."""

    member: Member
    taken: int
    load: float = 0.0
    """The share of its time that its legs are expected to take, and any that is reserved."""
    clusters: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))
    """Each one's part of the load."""
    tie_break: float = field(default_factory=random.random)

    def add(self, cluster: str, duty: float) -> None:
        self.load += duty
        self.taken += 1
        self.clusters[cluster] += duty

    def reserve(self, load: float) -> None:
        self.load += load


@dataclass
class FleetLoad:
    """The slots in use, by server and by cluster."""

    servers: dict[str, ServerLoad]
    loads: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))
    peers: Counter[str] = field(default_factory=Counter)
    """Each cluster's legs that are stepping, less those of slow devices, which train little in a cycle."""
    all_legs: Counter[str] = field(default_factory=Counter)
    plans: Counter[tuple[int, int]] = field(default_factory=Counter)
    """Legs by cut and rank."""

    @classmethod
    def of(cls, state: State, servers: Sequence[Member], waiting: Collection[str], now: float) -> "FleetLoad":
        """A device that is waiting again has given up whatever leg the ledger still has for it."""
        fleet = cls({server.name: ServerLoad(server, server.overdue) for server in servers})
        stopped = {leg for server in servers for leg in server.stopped}
        for leg in state.legs.values():
            assignment = leg.assignment
            server = fleet.servers.get(assignment.server)
            if (
                server
                and now < leg.ends + HAND_IN_CYCLES * assignment.cycle_s
                and server.member.boot == assignment.server_boot
                and assignment.device not in waiting
            ):
                is_stepping = leg.number not in stopped
                fleet.add(
                    server,
                    assignment.cluster,
                    assignment.plan,
                    assignment.duty * is_stepping,
                    is_stepping > assignment.is_slow,
                )
        return fleet

    def add(self, server: ServerLoad, cluster: str, plan: Plan, duty: float, is_peer: bool) -> None:
        server.add(cluster, duty)
        self.all_legs[cluster] += 1
        self.loads[cluster] += duty
        self.peers[cluster] += is_peer
        self.plans[plan.cut, plan.rank] += 1

    def concurrency(self, cluster: str) -> Concurrency:
        loads = [server.clusters.get(cluster, 0.0) for server in self.servers.values()]
        squares = sum(load**2 for load in loads)
        return Concurrency(sum(loads) ** 2 / squares if squares else 1.0, max(self.all_legs[cluster], 1))

    def leave_to_peers(self, name: str, peers: Collection[str], load: float) -> None:
        """Divides the servers among the coordinators. Otherwise all would propose for each free slot, and only one
        succeed."""
        for server, coordinator in zip(self.servers.values(), cycle(sorted({name, *peers})), strict=False):
            if coordinator != name:
                server.reserve(COURTESY * load)

    @property
    def legs(self) -> int:
        return sum(server.taken for server in self.servers.values())


class ClusterDemand(NamedTuple):
    """What one cluster asks of the servers."""

    queue: Sequence[Candidate]
    """Waiting devices, the one with the most work left first."""
    most_legs: int
    usual_step_s: float
    """The typical step time. A quicker device is slowed to it by the others on its replica."""


def homes(servers: Sequence[str], examples: Mapping[str, float]) -> dict[str, set[str]]:
    """Each cluster gets a run of the servers in proportion to the examples that it has left, so all end together.

    Only where two runs meet does a server hold replicas of both.
    """
    scale = len(servers) / sum(examples.values())
    ends = [scale * total for total in accumulate(examples.values())]
    return {
        name: set(servers[min(int(first), len(servers) - 1) : max(int(first) + 1, int(last + 0.999))])
        for name, first, last in zip(examples, [0.0, *ends], ends, strict=False)
    }


def choose(
    fleet: FleetLoad, demands: Mapping[str, ClusterDemand], examples: Mapping[str, float], load: float
) -> Iterator[Placement]:
    """`examples` has what each cluster has left, whether or not any of its devices is waiting here."""
    free = [server for server in fleet.servers.values() if server.load < load and server.taken < server.member.slots]
    lines = {name: iter(demand.queue) for name, demand in demands.items() if name in examples}
    home = homes(list(fleet.servers), examples) if lines else {}
    passed_over: list[tuple[Candidate, LegForecast]] = []

    def server_for(name: str, avoid: str) -> ServerLoad | None:
        def order(server: ServerLoad) -> tuple[object, ...]:
            """The one with most of this cluster first, so that a replica which is not needed drains away."""
            where, own = server.member.name, server.clusters.get(name, 0.0)
            return where == avoid, -own, where not in home[name], server.load, server.tie_break

        allowed = (server for server in free if server.member.name in home[name] or server.load < IDLE_SHARE * load)
        return min(allowed, key=order, default=None)

    def assign(candidate: Candidate, forecast: LegForecast, server: ServerLoad) -> Placement:
        usual_s = demands[candidate.cluster].usual_step_s
        step_s, is_slow = max(forecast.shared_step_s, usual_s), forecast.shared_step_s > SLOW_TIMES * usual_s
        fleet.add(server, candidate.cluster, forecast.plan, forecast.server_s / step_s, not is_slow)
        if server.load >= load or server.taken >= server.member.slots:
            free.remove(server)
        return Placement(candidate, forecast, server.member, step_s, is_slow)

    quick_ones_wait = False
    while free and lines:
        name = min(lines, key=lambda name: fleet.loads[name] / examples[name])
        is_full = fleet.peers[name] >= demands[name].most_legs
        candidate = None if is_full else next(lines[name], None)
        if candidate is None or (server := server_for(name, candidate.avoid)) is None:
            quick_ones_wait |= is_full
            del lines[name]
            continue
        forecast = candidate.forecast()
        is_light = forecast.server_s / forecast.shared_step_s < load / server.member.slots / 2
        if is_light and server.taken >= LIGHT_SLOTS * server.member.slots:
            passed_over.append((candidate, forecast))
        else:
            yield assign(candidate, forecast, server)
    for candidate, forecast in passed_over:
        if not quick_ones_wait and (server := server_for(candidate.cluster, candidate.avoid)):
            yield assign(candidate, forecast, server)


def longest_away_s(unassigned: int, slots_per_s: float, left_s: float, size: float) -> float:
    """The longest retry delay. Devices that are told to retry return twice as fast as slots come free.

    One with `size` times the usual examples returns that much sooner, or the night would end waiting for it.
    """
    spread_s = min(unassigned / max(10.0, 2 * slots_per_s), LONGEST_AWAY_S, left_s / 4)
    return max(spread_s, 0.0) / min(max(size, 1.0), MOST_HASTE)
