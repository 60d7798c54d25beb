"""The split servers' busy time through a night, from their heartbeats."""

import asyncio
from collections.abc import Callable, Iterable
from typing import NoReturn

from fleettune.store.presence import BEAT_S, Member, Roster

_LOOKS_A_BEAT = 4


class BusyTime:
    """Heartbeats carry running totals, so one that is lost only delays its share. A dead server adds to neither sum."""

    def __init__(self, members: Iterable[Member]) -> None:
        """`members` are the servers as they were when the round opened."""
        self.samples: list[tuple[float, float, float]] = []
        """The seconds since the round opened, and by then their cores' total seconds busy and seconds alive."""
        self._latest = {member.boot: (0.0, member) for member in members}
        self._busy_s = self._alive_s = 0.0

    def hear(self, at_s: float, members: Iterable[Member]) -> None:
        for member in members:
            then_s, before = self._latest.setdefault(member.boot, (at_s, member))
            if member is not before:
                self._busy_s += member.cores * (member.busy_s - before.busy_s)
                self._alive_s += member.cores * (at_s - then_s)
                self._latest[member.boot] = at_s, member
        if not self.samples or at_s >= self.samples[-1][0] + BEAT_S:
            self.samples.append((round(at_s, 2), round(self._busy_s, 2), round(self._alive_s, 2)))

    async def follow(self, roster: Roster, since_opening_s: Callable[[], float]) -> NoReturn:
        while True:
            await asyncio.sleep(BEAT_S / _LOOKS_A_BEAT)
            self.hear(since_opening_s(), roster.alive())
