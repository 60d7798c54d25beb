"""Who gets a seat now: the fewest legs that keep the servers busy, those with the least slack first.

The seats in use are read from the ledger, so all coordinators see the same ones without talking to each other.
"""

import heapq
import random
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import cycle
from typing import NamedTuple

from fleettune.coordinator.planning import Forecast
from fleettune.store.ledger.state import State
from fleettune.store.presence import Member

HAND_IN_S = 1.0
"""How long after its end a leg is still taken to hold its seat."""
HAND_IN_CYCLES = 3
"""The same for a leg that no cycle waits for. So if the aggregators fall behind, seating slows to their pace."""
LIGHT_SEATS = 0.75
"""The share of a server's seats that may go to legs too slow to keep it busy, while quicker ones wait."""
COURTESY = 0.2
"""The share of a server's load that only one coordinator fills."""
LONGEST_AWAY_S = 240
MOST_HASTE = 8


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
    counted: Counter[str]
    """Legs, less those of slow devices that land late, which train little in a cycle."""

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
                and now < leg.ends + (HAND_IN_S if leg.ends == leg.due else HAND_IN_CYCLES * seating.cycle_s)
                and table.server.boot == seating.server_boot
                and seating.device not in waiting
            ):
                floor.add(table, seating.cluster, seating.duty, leg.ends == leg.due or not seating.is_slow)
        return floor

    def add(self, table: Table, cluster: str, duty: float, counts: bool = True) -> None:
        table.load += duty
        table.taken += 1
        self.loads[cluster] += duty
        self.counted[cluster] += counts

    def leave_to_peers(self, name: str, peers: Collection[str], load: float) -> None:
        """Deals the servers out among the coordinators. Otherwise all propose for each vacancy, and one succeeds."""
        for table, usher in zip(self.tables.values(), cycle(sorted({name, *peers})), strict=False):
            if usher != name:
                table.load += COURTESY * load

    @property
    def legs(self) -> int:
        return sum(table.taken for table in self.tables.values())


class Demand(NamedTuple):
    """What one cluster asks of the servers."""

    queue: Sequence[Candidate]
    """The one with the least slack first."""
    examples: float
    """Left to train."""
    most_legs: int
    """0 while it waits for its next version."""


def choose(floor: Floor, demands: Mapping[str, Demand], load: float) -> Iterator[Choice]:
    """Each cluster gets a share of the servers in proportion to its examples, so that all end the night together."""
    free = [table for table in floor.tables.values() if table.load < load and table.taken < table.server.seats]
    heapq.heapify(free)
    shared = load * len(floor.tables) - sum(used for name, used in floor.loads.items() if name not in demands)
    total = sum(demand.examples for demand in demands.values())
    lines = {name: iter(demand.queue) for name, demand in demands.items()}
    passed_over: list[tuple[Candidate, Forecast]] = []

    def fullness(name: str) -> float:
        if floor.counted[name] >= demands[name].most_legs:
            return 1.0
        return floor.loads[name] / max(shared * demands[name].examples / total, 1e-9)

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


def longest_away_s(unseated: int, seats_per_s: float, left_s: float, size: float) -> float:
    """Those who are sent away return twice as fast as seats come free.

    One with `size` times the usual examples returns that much sooner, or the night would end waiting for it.
    """
    spread_s = min(unseated / max(10.0, 2 * seats_per_s), LONGEST_AWAY_S, left_s / 4)
    return max(spread_s, 0.0) / min(max(size, 1.0), MOST_HASTE)
