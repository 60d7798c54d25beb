"""How often a fleet calls its coordinators for its legs, and how long its night takes, in simulated time.

    python -m benchmarks.control_plane.waiting --devices 100000 --slots 10000

The queue, the order of devices, the legs' lengths and the waits of those that are sent away are the coordinator's own.
The split servers have so many slots, and train so many examples a second in all. No call is made, so a whole night
takes a few minutes.
"""

import asyncio
import heapq
import json
from collections import Counter
from random import Random

import click

from fleettune.coordinator.admission import legs
from fleettune.coordinator.admission.wait_queue import WaitingDevice, WaitQueue
from fleettune.coordinator.rounds.timing import SPREAD_S, crowding
from fleettune.ledger.state import Round
from fleettune.wire.calls import CHECK_IN_HOLD_S

EXAMPLES, BATCH, CORES = 3000, 8, 256


class Night:
    def __init__(self, devices: int, slots: int, examples_per_s: float, coordinators: int, seed: int) -> None:
        self._dice, self._free, self._example_s = Random(seed), slots, slots / examples_per_s
        self._left = [round(EXAMPLES * self._dice.lognormvariate(-0.08, 0.4)) for _ in range(devices)]
        self._queues, self._round = [WaitQueue() for _ in range(coordinators)], Round(window_s=4 * 3600)
        opening_s = SPREAD_S * crowding(devices)
        self._due = [(self._dice.uniform(0, opening_s), number, 0) for number in range(devices)]
        """Each device's next call, and the examples of the leg that ends then."""
        heapq.heapify(self._due)
        self.total = self.remaining = sum(self._left)
        self._unfinished, self._slots, self._trained = devices, slots, set[int]()
        self.legs, self.calls, self.connections = 0, 0, Counter[int]()
        """The connections are counted by the minute."""

    def run(self) -> int:
        """Returns the second in which the last device finished, or that of the last call for legs."""
        for now in range(1, int(self._round.last_call)):
            while self._due and self._due[0][0] <= now:
                self._call(*heapq.heappop(self._due)[1:], now)
                self._fill(now)
            self.calls += sum(len(queue.devices) for queue in self._queues) / CHECK_IN_HOLD_S
            if not self._unfinished:
                break
        return now

    def _call(self, number: int, trained: int, now: float) -> None:
        self.calls += 1
        self.connections[now // 60] += 1
        if trained:
            self._free += 1
            self._left[number] -= trained
            self.remaining -= trained
        if not self._left[number]:
            self._unfinished -= 1
            return
        waiting = WaitingDevice(str(number), "c1", None, self._left[number], None, number not in self._trained)
        queue = self._queues[number % len(self._queues)]
        ends = [*queue.in_order[-1:], waiting]
        queue.enter(waiting)
        for each in ends:
            if each.reply.done():
                self._send_away(each, now)

    def _send_away(self, waiting: WaitingDevice, now: float) -> None:
        away_s = legs.longest_away_s(
            waiting=self._unfinished - (self._slots - self._free),
            legs_per_s=self.legs / now,
            elapsed_s=now,
            left_s=self._round.last_call - now,
            size=waiting.urgency / (self.remaining / self._unfinished),
            work_s=now * self.remaining / max(self.total - self.remaining, 1),
        )
        heapq.heappush(self._due, (now + 1 + self._dice.uniform(0, away_s), int(waiting.name), 0))

    def _fill(self, now: float) -> None:
        while self._free and (queues := [each for each in self._queues if each.devices]):
            queue = self._dice.choice(queues)
            queue.leave(waiting := queue.in_order[0])
            number = int(waiting.name)
            examples = legs.leg_examples(self._left[number], BATCH, CORES, waiting.is_first)
            self._free -= 1
            self.legs += 1
            self._trained.add(number)
            heapq.heappush(self._due, (now + examples * self._example_s, number, examples))


async def measure(devices: int, examples_per_s: float, **how: int) -> None:
    """It is a coroutine only because a waiting device has a future."""
    night = Night(devices=devices, examples_per_s=examples_per_s, **how)
    seconds = night.run()
    figures = {
        "night_s": seconds,
        "limit_s": round(night.total / examples_per_s),
        "trained": round(1 - night.remaining / night.total, 4),
        "legs_a_device": round(night.legs / devices, 1),
        "connections_a_device": round(night.connections.total() / devices, 1),
        "calls_a_device": round(night.calls / devices, 1),
        "most_connections_per_s": round(max(night.connections.values()) / 60),
    }
    print(json.dumps({"devices": devices, "examples_per_s": examples_per_s, **how, **figures}))


@click.command(help=__doc__)
@click.option("--devices", default=100_000)
@click.option("--slots", default=10_000)
@click.option("--examples-per-s", default=25_000.0)
@click.option("--coordinators", default=4)
@click.option("--seed", default=0)
def main(**options: float) -> None:
    asyncio.run(measure(**options))


if __name__ == "__main__":
    main()
