"""Gives each free engine its next forward product, from the passes that wait at the worker.

Slow passes go first, since their steps end with them. Then the oldest step goes, so that steps end one after another,
and the other clusters keep the engines busy while one moves its weights.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from fleettune.split.worker.engines import Engines, Process
from fleettune.split.worker.trips import Trip

LINGER_SHARE = 0.5
"""On cores, a pass waits for others for this share of a forward product's time, since a product of its own would read
all the matrices again."""
GPU_LINGER_S = 0.1
"""A product costs a GPU's host the same at any size, so passes gather for this long unless the GPU is about to idle."""


@dataclass(eq=False)
class Queue:
    """The waiting passes of one step that may share a product."""

    is_slow: bool
    opened_at: float
    begin: Callable[[Process, list[Trip]], None]
    """Submits a product to that engine."""
    trips: deque[Trip] = field(default_factory=deque)
    positions: int = 0
    ripe_at: float = 0.0
    """When its passes stop waiting for others."""

    def take(self, positions: float) -> list[Trip]:
        """Parts its passes into even products of about that size, and returns the first."""
        left = self.positions * (1 - 1 / max(round(self.positions / positions), 1))
        group: list[Trip] = []
        while self.trips and (not group or self.positions - self.trips[0].positions / 2 > left):
            group.append(self.trips.popleft())
            self.positions -= group[-1].positions
        return group


class Dealer:
    def __init__(self, engines: Engines) -> None:
        self._engines = engines
        self._queues: list[Queue] = []
        """Those that have passes, the most urgent first."""
        self._timer: asyncio.Handle | None = None
        self._deals_at = math.inf
        engines.when_free = self.deal

    def add(self, queue: Queue, trip: Trip) -> None:
        if not queue.trips:
            linger_s = GPU_LINGER_S if self._engines.on_gpus else LINGER_SHARE * self._engines.forward_s
            queue.ripe_at = time.monotonic() + linger_s
            self._queues.append(queue)
            self._queues.sort(key=lambda each: (not each.is_slow, each.opened_at))
        queue.trips.append(trip)
        queue.positions += trip.positions
        self._deal_at(-math.inf)

    def hasten(self, queue: Queue) -> None:
        """No more passes are about to join those that are in it."""
        queue.ripe_at = 0.0
        self._deal_at(-math.inf)

    def withdraw(self, queue: Queue) -> None:
        """Gives up the passes that are in it."""
        if queue.trips:
            self._queues.remove(queue)
        while queue.trips:
            queue.trips.pop().give_up()
        queue.positions = 0

    def deal(self) -> None:
        """Call it when an engine has finished a job, or has ended."""
        while self._queues and not self._engines.ready:
            self.withdraw(self._queues[0])
        while self._queues and (free := [*filter(self._may_go_forward, self._engines.with_room())]):
            if not self._deal_to(free):
                self._deal_at(min(queue.ripe_at for queue in self._queues))
                return

    def _may_go_forward(self, process: Process) -> bool:
        """A product whose graph does not fit goes forward twice, so only an engine that is idle is given one."""
        engines = self._engines
        return not process.running or process.graph_positions + engines.group_positions <= engines.graph_positions

    def _deal_to(self, free: list[Process]) -> bool:
        """Gives the first of those engines a product. Returns False if all passes are to wait for others."""
        engines, process, now = self._engines, free[0], time.monotonic()
        waiting = sum(queue.positions for queue in self._queues)
        idle = sum(not each.running for each in free)
        is_about_to_idle = engines.on_gpus and len(process.running) <= 1
        ripe = (each for each in self._queues if each.ripe_at <= now or each.positions >= engines.group_positions)
        queue = next(ripe, self._queues[0] if is_about_to_idle else None)
        if not queue:
            return False
        group = queue.take(min(engines.group_positions, self._even_size(waiting, idle, process.shared_positions)))
        if not queue.trips:
            self._queues.remove(queue)
        queue.begin(process, group)
        return True

    def _even_size(self, waiting: int, idle: int, shared: int) -> float:
        """An equal part for each idle engine. Small parts are joined if each product then has two cores or more."""
        size = waiting / max(idle, 1)
        if size >= shared:
            return size
        engines = len(self._engines.ready)
        products = engines - idle + max(round(waiting / shared), 1)
        return shared if engines >= 2 * products else size

    def _deal_at(self, when: float) -> None:
        """A time that has passed means once the messages that have come together are all heard."""
        if when < self._deals_at:
            if self._timer:
                self._timer.cancel()
            self._deals_at = when
            self._timer = asyncio.get_running_loop().call_later(max(when - time.monotonic(), 0.0), self._wake)

    def _wake(self) -> None:
        self._timer, self._deals_at = None, math.inf
        self.deal()
