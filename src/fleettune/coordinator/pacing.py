"""Who gets a seat now: the fewest legs that keep the servers busy, those with the least slack first.

The seats in use are read from the ledger, so all coordinators see the same ones without talking to each other.
"""

import heapq
import random
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from fleettune.coordinator.planning import Forecast
from fleettune.store.ledger.state import Cluster, State
from fleettune.store.presence import Member

HAND_IN_S = 1.0
"""How long after its end a leg is still taken to hold its seat."""
OVERHEAD_STEPS = 2
"""Dialling, fetching the version and handing in take about as long as this many steps."""
JOIN_SHARE = 0.25
"""A device joins a running cycle only while this much of it is left."""
LIGHT_SEATS = 0.75
"""The share of a server's seats that may go to legs too slow to keep it busy, while quicker ones wait."""


class Candidate(NamedTuple):
    device: str
    cluster: str
    avoid: str
    work_s: float
    """How long it would take to finish alone: the more, the less slack."""
    forecast: Callable[[], Forecast]


class Choice(NamedTuple):
    candidate: Candidate
    forecast: Forecast
    server: Member


@dataclass(order=True)
class Table:
    """One split server's seats."""

    load: float
    lot: float
    server: Member = field(compare=False)
    taken: int = field(compare=False)


@dataclass
class Floor:
    """The seats in use, by server and by cluster."""

    tables: dict[str, Table]
    loads: defaultdict[str, float]
    legs: Counter[str]

    @classmethod
    def of(cls, state: State, servers: Sequence[Member], waiting: Collection[str], now: float) -> "Floor":
        """A device that is waiting again has given up whatever leg the ledger still has for it."""
        floor = cls(
            {server.name: Table(0.0, random.random(), server, server.overdue) for server in servers},
            defaultdict(float),
            Counter(),
        )
        for leg in state.legs.values():
            seating = leg.seating
            table = floor.tables.get(seating.server)
            if (
                table
                and now < leg.ends + HAND_IN_S
                and table.server.boot == seating.server_boot
                and seating.device not in waiting
            ):
                floor.add(table, seating.cluster, seating.duty)
        return floor

    def add(self, table: Table, cluster: str, duty: float) -> None:
        table.load += duty
        table.taken += 1
        self.loads[cluster] += duty
        self.legs[cluster] += 1


def is_seating(cluster: Cluster, now: float) -> bool:
    """Between cycles a cluster waits for its next version, but only briefly: a slow merge must not idle the fleet."""
    left_s = cluster.cycle_ends - now
    if left_s > 0:
        return left_s >= JOIN_SHARE * cluster.cycle_s
    return not cluster.cycle_ends or -left_s > max(1.0, cluster.cycle_s / 10)


def choose(
    state: State,
    floor: Floor,
    queues: Mapping[str, Sequence[Candidate]],
    remaining: Mapping[str, float],
    load: float,
    now: float,
) -> Iterator[Choice]:
    """Each cluster gets a share of the servers in proportion to its examples, so that all end the night together.

    `queues` holds each cluster's candidates, the one with the least slack first.
    """
    free = [table for table in floor.tables.values() if table.load < load and table.taken < table.server.seats]
    heapq.heapify(free)
    shared = load * len(floor.tables) - sum(used for name, used in floor.loads.items() if name not in queues)
    total = sum(remaining[name] for name in queues)
    lines = {name: iter(queue) for name, queue in queues.items() if is_seating(state.clusters[name], now)}
    passed_over: list[tuple[Candidate, Forecast]] = []

    def fullness(name: str) -> float:
        return floor.loads[name] / max(shared * remaining[name] / total, 1e-9)

    def seat(candidate: Candidate, forecast: Forecast) -> Choice:
        table = heapq.heappop(free)
        if table.server.name == candidate.avoid and free:
            table = heapq.heapreplace(free, table)
        floor.add(table, candidate.cluster, forecast.server_s / forecast.step_s)
        if table.load < load and table.taken < table.server.seats:
            heapq.heappush(free, table)
        return Choice(candidate, forecast, table.server)

    quick_ones_wait = False
    while free and lines:
        name = min(lines, key=fullness)
        if fullness(name) >= 1 or (candidate := next(lines[name], None)) is None:
            quick_ones_wait |= fullness(name) >= 1
            del lines[name]
            continue
        forecast, table = candidate.forecast(), free[0]
        is_light = forecast.server_s / forecast.step_s < load / table.server.seats / 2
        if is_light and table.taken >= LIGHT_SEATS * table.server.seats:
            passed_over.append((candidate, forecast))
        else:
            yield seat(candidate, forecast)
    for candidate, forecast in passed_over:
        if free and not quick_ones_wait:
            yield seat(candidate, forecast)


def shortest_leg_s(forecast: Forecast, cycle_s: float, leg_steps: int) -> float:
    """A device that would spend most of a cycle opening and closing its leg gets a whole leg, and lands late."""
    if 3 * OVERHEAD_STEPS * forecast.step_s <= cycle_s:
        return 0.0
    return (min(leg_steps, forecast.steps) + OVERHEAD_STEPS) * forecast.step_s


def cycle_length(leg_s: float, legs_at_once: int, update_bytes: int, store_mb_s: float, window_s: float) -> float:
    """As long as a normal leg, or longer if its updates would be more than the store can take."""
    return min(max(leg_s, legs_at_once * update_bytes / (store_mb_s * 1e6), 0.5), window_s / 8)
