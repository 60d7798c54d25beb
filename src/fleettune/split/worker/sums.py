"""One step's passes on one machine: takes each product both ways, and knows whose gradients are in which sum.

Each engine adds to a sum of its own. One that holds anything which the owner has not heard of is left out whole, so
that a step moves the weights by exactly the passes that it names.
"""

import asyncio
import itertools
import time
from collections import defaultdict
from collections.abc import Awaitable, Collection
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

from fleettune.model.batch import Layout
from fleettune.model.codec import BadTensor, Codec
from fleettune.model.server_half import Pass
from fleettune.split.worker.dealer import Dealer, Queue
from fleettune.split.worker.engine import Engine, Weights
from fleettune.split.worker.engines import EngineLost, Engines, Process
from fleettune.split.worker.memory import Block
from fleettune.split.worker.trays import OnArrival, Parcel, unpack
from fleettune.split.worker.trips import BackwardReply, ForwardReply, Trip, no_reply
from fleettune.wire.steps import PassKey

SPARE_S = 1.0
"""A split server says when a gradient is late. The worker waits so much longer, in case that server has stopped."""
BACKWARD_RANK = -0.5
"""Backward jobs go before forward ones, since they free graphs and devices."""

_WITHDRAWN = Pass(Layout((1,), (1,)), b"", b"", Codec.EXACT, with_loss=False)
"""Stands for a pass whose split server has given it up, or died. An engine refuses it."""
_numbers = itertools.count(1)


def new_number() -> int:
    """For something that an engine keeps between two jobs."""
    return next(_numbers)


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
    engines: Engines
    dealer: Dealer
    blocks: SumBlocks
    tasks: asyncio.TaskGroup

    def __post_init__(self) -> None:
        self.sealed: list[EngineSum] | None = None
        self._admitted: set[PassKey] = set()
        self._trips: dict[PassKey, Trip] = {}
        self._sums: dict[Process, EngineSum] = {}
        self._counted_off: dict[int, int] = defaultdict(int)
        self._slow_queue = Queue(is_slow=True, opened_at=time.monotonic(), begin=self._begin_product)
        self._quick_queue = Queue(is_slow=False, opened_at=time.monotonic(), begin=self._begin_product)
        """A product waits for all its gradients, so slow passes have products of their own."""

    def forward(self, trip: Trip, expected: int) -> ForwardReply:
        """The prediction, or None if the pass must wait for another step."""
        if self.sealed is not None or trip.key in self._admitted:
            return no_reply()
        self._admitted.add(trip.key)
        self._trips[trip.key] = trip
        self.dealer.add(self._slow_queue if trip.is_slow else self._quick_queue, trip)
        self.count_off(trip.key[1], 1, expected)
        return trip.prediction

    def count_off(self, step: int, legs: int, expected: int) -> None:
        """So many of the legs that a `Step` named have sent their passes, or will send none."""
        self._counted_off[step] += legs
        if self._counted_off[step] >= expected:
            self.dealer.hasten(self._slow_queue)
            self.dealer.hasten(self._quick_queue)

    def backward(self, key: PassKey, gradient: Parcel | None, weight: float) -> BackwardReply:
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
            self.dealer.withdraw(self._slow_queue)
            self.dealer.withdraw(self._quick_queue)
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

    def _begin_product(self, process: Process, group: list[Trip]) -> None:
        number, passes = new_number(), [OnArrival(unpack, trip.work, _WITHDRAWN) for trip in group]
        given: Any = number, self.weights, passes, self.engines.shared_bytes, [trip.tray for trip in group]
        forward = self.engines.submit(process, 0, Engine.forward, *given)
        self.tasks.create_task(self._take_through(process, number, group, forward))
        process.claims += 1
        process.graph_positions += sum(trip.positions for trip in group)

    async def _take_through(self, process: Process, number: int, group: list[Trip], forward: Awaitable[Any]) -> None:
        with suppress(EngineLost):
            _, replies = await forward
            self.engines.forward_s += (process.took_s - self.engines.forward_s) / 8
            for trip, reply in zip(group, replies, strict=True):
                if not trip.prediction.done():
                    trip.prediction.set_result(reply if isinstance(reply, BadTensor) else (number, reply))
                if isinstance(reply, BadTensor):
                    trip.give_up()
            patience_s = max(trip.patience_s for trip in group)
            await asyncio.wait([trip.gradient for trip in group], timeout=patience_s + SPARE_S)
            for trip in (trip for trip in group if not trip.gradient.done()):
                trip.give_up()
            process.graph_positions -= sum(trip.positions for trip in group)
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
