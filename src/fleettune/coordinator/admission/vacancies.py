"""How many more legs each split server can be sent: what it says that it wants, less the devices on their way there."""

from collections import Counter
from collections.abc import Sequence
from itertools import takewhile
from typing import NamedTuple

from fleettune.ledger.state import State
from fleettune.store.presence import Member

ARRIVAL_S = 10.0
"""A device that has not come by now has failed to."""
KEPT_S, DOUBTFUL_KEPT_S = 3.0, 1.0
"""How long a place is kept for a device, and for one that did not come last time."""


class OnTheWay(NamedTuple):
    """A leg that has been assigned, by any coordinator, and that its server has not said that it has opened."""

    leg: int
    server: str
    assigned_at: float


class Vacancies:
    def __init__(self) -> None:
        self.unreached: dict[str, set[str]] = {}
        """The devices that have failed to arrive at each server, since any last did. It is sent one other at a time."""
        self.legs_tonight = 0
        self._on_the_way: dict[str, OnTheWay] = {}
        """The legs that have not arrived, by device, so that taking many tickets holds only one place."""
        self._never_came: set[str] = set()
        self._round = self._latest_leg = 0

    def count(self, state: State, servers: Sequence[Member], now: float) -> Counter[str]:
        self._follow(state)
        opened = {leg for server in servers for leg in server.opened}
        for device, each in list(self._on_the_way.items()):
            if each.leg in opened:
                del self._on_the_way[device]
                self._never_came.discard(device)
            elif now > each.assigned_at + ARRIVAL_S:
                self._give_up(device)
        quiet = {server.name for server in servers if not server.opened}
        self.unreached = {server: devices for server, devices in self.unreached.items() if server in quiet}
        wanted = Counter(
            {each.name: min(each.wants, 1) if each.name in self.unreached else each.wants for each in servers}
        )
        # Were a device that never comes to hold the one place, it could keep all others from the server.
        return wanted - Counter(
            each.server
            for device, each in self._on_the_way.items()
            if device not in self.unreached.get(each.server, ())
            and now <= each.assigned_at + (DOUBTFUL_KEPT_S if device in self._never_came else KEPT_S)
        )

    def _follow(self, state: State) -> None:
        """The ledger keeps its legs in the order of their numbers."""
        if state.round.number != self._round:
            self._round, self.legs_tonight = state.round.number, 0
        for number in reversed([*takewhile(lambda number: number > self._latest_leg, reversed(state.legs))]):
            leg, self._latest_leg = state.legs[number], number
            self.legs_tonight += 1
            if leg.assignment.device in self._on_the_way:
                self._give_up(leg.assignment.device)
            self._on_the_way[leg.assignment.device] = OnTheWay(number, leg.assignment.server, leg.assigned_at)

    def _give_up(self, device: str) -> None:
        self._never_came.add(device)
        self.unreached.setdefault(self._on_the_way.pop(device).server, set()).add(device)
