"""One step's passes on one machine: deals them out among the engines, and knows whose gradients are in which sum.

Each engine adds to a sum of its own. One that holds anything which the owner has not heard of is left out whole, so
that a step moves the weights by exactly the passes that it names.
"""

import asyncio
import itertools
import time
from collections import defaultdict
from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from fleettune.model.batch import Layout
from fleettune.model.codec import BadTensor, Codec
from fleettune.model.server_half import Pass
from fleettune.split.worker.engine import Engine, Weights
from fleettune.split.worker.engines import EngineLost, Engines, Process
from fleettune.split.worker.memory import Block
from fleettune.split.worker.trays import OnArrival, Parcel, Tray, unpack
from fleettune.wire.steps import PassKey

LINGER_SHARE = 0.5
"""A pass waits for those still expected for this share of a forward product's time, since a product of its own would
read all the matrices again."""
GPU_LINGER_S, GPU_LOOK_S = 0.25, 0.002
SPARE_S = 1.0
"""A split server says when a gradient is late. The worker waits so much longer, in case that server has stopped."""
BACKWARD_RANK, SLOW_RANK, QUICK_RANK = -0.5, -0.25, 0.0
"""Backward jobs go first, since they free graphs and devices. Slow passes go next, since a step ends with them."""

Reply = asyncio.Future[Parcel | BadTensor | None]
_WITHDRAWN = Pass(Layout((1,), (1,)), b"", b"", Codec.EXACT, with_loss=False)
"""Stands for a pass whose split server has given it up, or died. An engine refuses it."""
_numbers = itertools.count(1)


def no_reply() -> Reply:
    (reply := Reply()).set_result(None)
    return reply


def new_number() -> int:
    """For something that an engine keeps between two jobs."""
    return next(_numbers)


@dataclass
class Pace:
    """What a cluster's last step was like."""

    positions: int = 0


class Terms(NamedTuple):
    """What a split server says of a pass, so that the head need not unpack it."""

    positions: int
    patience_s: float
    slow_s: float
    """A slow pass's expected turnaround. It is 0 for a quick one."""


@dataclass(eq=False)
class Trip:
    key: PassKey
    work: Parcel
    positions: int
    patience_s: float
    slow_s: float = 0.0
    predicted_at: float | None = None
    prediction: Reply = field(default_factory=asyncio.Future)
    gradient: asyncio.Future[Parcel | None] = field(default_factory=asyncio.Future)
    weight: float = 0.0
    result: Reply = field(default_factory=asyncio.Future)

    @property
    def tray(self) -> Tray | None:
        return None if isinstance(self.work, bytes) else self.work

    def give_up(self) -> None:
        for future in self.prediction, self.gradient, self.result:
            if not future.done():
                future.set_result(None)


@dataclass
class EngineSum:
    block: Block
    passes: list[PassKey] = field(default_factory=list)
    unfinished: int = 0
    """The backward jobs that have not answered. If their engine is lost, they never do."""
    jobs: list[asyncio.Future[Any]] = field(default_factory=list)
    """All that write to its block."""
    has_gradient: bool = False
    is_on_gpu: bool = False
    """Whether it has yet to be written to its block."""


class SumBlocks:
    """The memory of sums, which engines share. Each prefers one that it had last, since it has those pages mapped."""

    def __init__(self, engines: Engines, layers: int, layer_floats: int) -> None:
        self._engines, self._shape = engines, (layers, layer_floats)
        self._spare: dict[Block, tuple[Process, float]] = {}
        """Each one's last engine, and when that gave it back."""

    def take(self, process: Process) -> Block:
        if not self._spare:
            return self._engines.memory.new(*self._shape)
        del self._spare[block := max(reversed(self._spare), key=lambda each: self._spare[each][0] is process)]
        return block

    def give_back(self, process: Process, block: Block) -> None:
        """No job may still be queued or running that writes to it."""
        self._spare[block] = process, time.monotonic()

    def free_idle(self, since: float) -> None:
        self._engines.free(*(block for block, (_, at) in self._spare.items() if at < since))
        self._spare = {block: use for block, use in self._spare.items() if use[1] >= since}


@dataclass(eq=False, kw_only=True)
class OpenSum:
    id: int
    weights: Weights
    pace: Pace
    engines: Engines
    blocks: SumBlocks
    tasks: asyncio.TaskGroup
    all_positions: Callable[[], int]
    """Those of all the worker's open sums, among which the engines are shared."""

    def __post_init__(self) -> None:
        self.sealed: list[EngineSum] | None = None
        self._admitted: set[PassKey] = set()
        self._trips: dict[PassKey, Trip] = {}
        self._undealt: list[Trip] = []
        self._sums: dict[Process, EngineSum] = {}
        self._counted_off: dict[int, int] = defaultdict(int)
        self._positions = self._undealt_positions = 0
        self._slow: list[Trip] = []
        self._timer: asyncio.TimerHandle | None = None

    @property
    def positions(self) -> int:
        """About how many this step has here, if any are under way."""
        return max(self._positions, self.pace.positions) if self._trips else 0

    @property
    def slow_due_at(self) -> float:
        """When the slow passes that are out should be back. 0 if none is."""
        now = time.monotonic()
        self._slow = [trip for trip in self._slow if not trip.gradient.done()]
        return max(((trip.predicted_at or now) + trip.slow_s for trip in self._slow), default=0.0)

    def forward(self, trip: Trip, expected: int) -> Reply:
        """The prediction, or None if the pass must wait for another step."""
        if self.sealed is not None or trip.key in self._admitted:
            return no_reply()
        self._admitted.add(trip.key)
        self._trips[trip.key] = trip
        self._undealt.append(trip)
        self._positions += trip.positions
        self._undealt_positions += trip.positions
        if trip.slow_s:
            self._slow.append(trip)
        self.count_off(trip.key[1], 1, expected)
        if self._undealt_positions >= len(self.engines.ready) * self.engines.group_positions:
            self._deal()
        elif self._undealt and not self._timer:
            self._timer = asyncio.get_running_loop().call_later(LINGER_SHARE * self.engines.forward_s, self._linger)
        return trip.prediction

    def count_off(self, step: int, legs: int, expected: int) -> None:
        """So many of the legs that a `Step` named have sent their passes, or will send none."""
        self._counted_off[step] += legs
        if self._counted_off[step] >= expected and self._undealt:
            self.pace.positions = self._positions
            self._deal()

    def backward(self, key: PassKey, gradient: Parcel | None, weight: float) -> Reply:
        """The gradient at the cut, or None if the pass is in no sum."""
        if (trip := self._trips.get(key)) is None or trip.gradient.done():
            return no_reply()
        trip.weight = weight
        trip.gradient.set_result(gradient)
        return no_reply() if gradient is None else trip.result

    def seal(self, heard: Collection[PassKey]) -> list[EngineSum]:
        """Takes no more passes. Returns the sums that are whole, and have only passes that were heard of."""
        if self.sealed is None:
            self.sealed = [each for each in self._sums.values() if not each.unfinished]
            self.pace.positions, self._undealt = self._positions or self.pace.positions, []
            for trip in self._trips.values():
                trip.give_up()
        return [each for each in self.sealed if all(key in heard for key in each.passes)]

    async def collect(self, heard: Collection[PassKey]) -> list[EngineSum]:
        """As `seal`, with every sum in its block. One that is lost with its GPU's engine is left out."""
        wanted, submit = self.seal(heard), self.engines.submit
        unwritten = {process: own for process, own in self._sums.items() if own.is_on_gpu and own in wanted}
        for process, own in unwritten.items():
            own.jobs.append(submit(process, -1, Engine.write_sum, self.weights.block))
        for own in unwritten.values():
            with suppress(EngineLost):
                await own.jobs[-1]
                own.is_on_gpu = False
        return [own for own in wanted if not own.is_on_gpu]

    def release(self) -> None:
        self.seal(())
        self.sealed = []
        while self._sums:
            self._give_back(*self._sums.popitem())

    def _give_back(self, process: Process, own: EngineSum) -> None:
        if writing := [job for job in own.jobs if not job.done()]:
            writing[0].add_done_callback(lambda _: self._give_back(process, own))
        else:
            self.blocks.give_back(process, own.block)

    def _linger(self, left_s: float = GPU_LINGER_S) -> None:
        """Passes go on gathering while every GPU is busy, since a product costs its host the same at any size."""
        if self.engines.on_gpus and left_s > 0 and all(each.running for each in self.engines.ready):
            self._timer = asyncio.get_running_loop().call_later(GPU_LOOK_S, self._linger, left_s - GPU_LOOK_S)
        else:
            self._deal()

    def _deal(self) -> None:
        """A product waits for all its gradients, so slow passes have products of their own."""
        if self._timer:
            self._timer.cancel()
        trips = self._undealt
        self._undealt, self._undealt_positions, self._timer = [], 0, None
        self._deal_alike([trip for trip in trips if trip.slow_s])
        self._deal_alike([trip for trip in trips if not trip.slow_s])

    def _deal_alike(self, trips: list[Trip]) -> None:
        """Parts the passes into even groups: for their share of all engines, or of the idle ones if that is more."""
        positions, engines = sum(trip.positions for trip in trips), len(self.engines.ready)
        idle = sum(not each.running for each in self.engines.ready)
        share = positions * max(engines / max(self.all_positions(), 1), idle / max(self.positions, 1))
        count = min(len(trips), max(1, round(share), round(positions / self.engines.group_positions)))
        sizes, groups = [0] * count, [list[Trip]() for _ in range(count)]
        for trip in sorted(trips, key=lambda trip: -trip.positions):
            groups[least := sizes.index(min(sizes))].append(trip)
            sizes[least] += trip.positions
        for group in groups:
            self.tasks.create_task(self._take_through(group))

    async def _take_through(self, group: list[Trip]) -> None:
        number, passes = new_number(), [OnArrival(unpack, trip.work, _WITHDRAWN) for trip in group]
        with suppress(EngineLost):
            given: Any = number, self.weights, passes, self.engines.shared_bytes, [trip.tray for trip in group]
            rank = SLOW_RANK if group[0].slow_s else QUICK_RANK
            process, replies = await self.engines.submit(None, rank, Engine.forward, *given)
            self.engines.forward_s += (process.took_s - self.engines.forward_s) / 8
            process.claims += 1
            for trip, reply in zip(group, replies, strict=True):
                trip.predicted_at = time.monotonic()
                if not trip.prediction.done():
                    trip.prediction.set_result(reply)
                if isinstance(reply, BadTensor):
                    trip.give_up()
            patience_s = max(trip.patience_s for trip in group)
            await asyncio.wait([trip.gradient for trip in group], timeout=patience_s + SPARE_S)
            for trip in (trip for trip in group if not trip.gradient.done()):
                trip.give_up()
            if self.sealed is None and any(trip.gradient.result() is not None for trip in group):
                await self._backward(process, number, group)
            else:
                self.engines.forget(process, number=number)
            process.claims -= 1
        for trip in group:
            trip.give_up()
            self._trips.pop(trip.key, None)

    async def _backward(self, process: Process, number: int, group: list[Trip]) -> None:
        """A pass of weight zero adds nothing, so the owner need not name it."""
        new = None if process in self._sums else self.blocks.take(process)
        own = self._sums[process] = EngineSum(new, is_on_gpu=self.engines.on_gpus) if new else self._sums[process]
        gradients = [(parcel := trip.gradient.result()) and OnArrival(unpack, parcel) for trip in group]
        trays, keys = [trip.tray for trip in group], [trip.key for trip in group]
        given: Any = number, keys, gradients, [trip.weight for trip in group], new, trays
        own.unfinished += 1
        own.jobs.append(self.engines.submit(process, BACKWARD_RANK, Engine.backward, *given))
        _, results = await own.jobs[-1]
        own.unfinished -= 1
        for trip, (result, has_gradient) in zip(group, results, strict=True):
            if result and not isinstance(result, BadTensor) and trip.weight:
                own.passes.append(trip.key)
                own.has_gradient |= has_gradient
            if not trip.result.done():
                trip.result.set_result(result)
