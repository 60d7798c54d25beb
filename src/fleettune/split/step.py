"""A split server's part in one step: takes passes forward, and then their gradients backward, at fixed weights.

Promise 3 is kept here: a gradient that comes after its step has stopped waiting is refused, and is in no sum.
"""

import asyncio
import math
import time
from collections import defaultdict
from contextlib import suppress

from fleettune.model import footprint
from fleettune.model.codec import BadTensor
from fleettune.split.intake import Intake
from fleettune.split.pool import SlotPool
from fleettune.split.slot import Exchange, Slot
from fleettune.split.worker.engines import EngineLost
from fleettune.split.worker.head import Head, SumKey
from fleettune.split.worker.link import WorkerLink
from fleettune.split.worker.trays import Lease, pack, unpack
from fleettune.split.worker.trips import Terms
from fleettune.store.context import Context
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused
from fleettune.wire.steps import LEAST_PATIENCE_S, CountedPass, PassKey, Step
from fleettune.wire.tensors import refusal_of

PRODUCTS_AHEAD = 2
"""For each of its cores: one that is being computed, and one for the next engine that is free."""


class Product:
    """A split server's passes in one product. That waits for them all, so their gradients go to the worker together."""

    def __init__(self) -> None:
        self.unanswered = 0
        self._is_answered = asyncio.Event()

    async def note_answer(self) -> None:
        """One more has its gradient, or is late. Returns once that is so for them all."""
        self.unanswered -= 1
        if not self.unanswered:
            self._is_answered.set()
        await self._is_answered.wait()


class ServerStep:
    def __init__(self, context: Context, worker: WorkerLink, pool: SlotPool, step: Step) -> None:
        self._context, self._worker, self._pool, self._step = context, worker, pool, step
        self._sum = SumKey(cluster=step.cluster, replica=step.replica, sum=step.sum)
        self._stirred = asyncio.Event()
        self._slots = self._name_legs()
        self._intake = Intake(step, self._slots)
        self._taken: dict[Slot, Exchange] = {}
        """Each leg's latest pass."""
        self._products: dict[int, Product] = defaultdict(Product)
        self._held_bytes = self._positions_going_forward = 0
        self._slowest_s = 0.0
        """The longest turnaround among the slow passes that it has taken."""
        self.passes: list[CountedPass] = []
        """Those whose gradients the worker has summed."""
        self._began_at = time.monotonic()
        self.waited_s = 0.0
        """How long after its beginning it ended its last wait for a leg that is slow, or had never been timed."""

    @property
    def turnarounds_s(self) -> dict[int, float]:
        """Of the legs that have had a pass in this step, or were too slow for it."""
        slots = self._taken.keys() | self._intake.kept_out
        return {slot.ticket.leg: seconds for slot in slots if (seconds := slot.turnaround_s)}

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as trips:
                await self._take_first_passes(trips)
                with suppress(EngineLost):
                    await self._excuse_the_rest()
                await self._take_further_passes(trips)
                self._intake.close()
        finally:
            self._hold(-self._held_bytes)
            for slot in self._slots:
                slot.leave(self._step)
            late = Refused(Reason.LATE_GRADIENT, f"step {self._step.number} has closed: send the activations again")
            for slot, exchange in self._taken.items():
                if not exchange.prediction.done():
                    slot.put_back(exchange)
                elif not exchange.result.done():
                    exchange.result.set_result(late)

    def _name_legs(self) -> list[Slot]:
        step, slots = self._step, []
        for progress in step.callees[0].legs:
            if (slot := self._pool.by_leg.get(progress.leg)) and slot.hear(step, progress, self._notice):
                slots.append(slot)
        return slots

    def _notice(self, slot: Slot) -> None:
        self._intake.notice(slot)
        self._stirred.set()

    async def _take_first_passes(self, trips: asyncio.TaskGroup) -> None:
        """Returns once the step is full, or none is waiting and none is about to come."""
        while True:
            self._take_passes(trips)
            if self._intake.has_passes:
                await self._wait_until(math.inf)
            elif (now := time.monotonic()) < (until := self._intake.first_passes_until(now)):
                await self._wait_until(until)
            else:
                return

    async def _excuse_the_rest(self) -> None:
        own = self._step.callees[0]
        if absent := len(own.legs) - len(self._taken):
            await self._worker.call(Head.excuse, self._sum, self._step.number, absent, own.expected)

    async def _take_further_passes(self, trips: asyncio.TaskGroup) -> None:
        """Keeps quick legs at work for as long as the step has to wait for slow ones."""
        while self._intake.wants_further_passes:
            self._take_passes(trips)
            await self._wait_until(self._intake.fills_until)

    async def _wait_until(self, until: float) -> None:
        """Returns sooner if a leg stirs, or a pass moves on."""
        self._stirred.clear()
        with suppress(TimeoutError):
            async with asyncio.timeout(until - time.monotonic() if until < math.inf else None):
                await self._stirred.wait()

    @property
    def _has_room(self) -> bool:
        """Passes go to the worker a few products at a time, while their inputs fit the memory."""
        most_positions = PRODUCTS_AHEAD * (self._context.cores or 1) * self._worker.status.group_positions
        return not self._held_bytes or (self._positions_going_forward < most_positions and self._pool.has_room_for(0))

    def _take_passes(self, trips: asyncio.TaskGroup) -> None:
        while self._has_room and (taken := self._intake.take()):
            slot, exchange = taken
            positions = exchange.work.layout.positions
            self._taken[slot] = exchange
            self._positions_going_forward += positions
            if exchange.is_slow:
                self._slowest_s = max(self._slowest_s, slot.expected_s(self._step))
            self._hold(size := footprint.pass_bytes(self._context.base.config, positions))
            key = slot.ticket.leg, self._step.number + self._intake.turns[slot] - 1
            trips.create_task(self._take_through(slot, exchange, key, size))

    async def _take_through(self, slot: Slot, exchange: Exchange, key: PassKey, held_bytes: int) -> None:
        """If the worker loses the pass, `run` puts it back or calls its gradient late."""
        is_counted = False
        with suppress(EngineLost), self._worker.trays.lease(len(exchange.work.hidden)) as lease:
            if await self._forward(slot, exchange, key, lease):
                is_counted = await self._backward(slot, exchange, key, lease)
        self._intake.note_end(slot, is_counted)
        self._hold(-held_bytes)
        self._stirred.set()

    def _patience_s(self, slot: Slot, exchange: Exchange) -> float:
        """Slow passes share their products, so each is waited for as long as the slowest of them."""
        patience_s = self._step.patience_for(self._slowest_s if exchange.is_slow else 0.0)
        if not slot.turnarounds_s:  # it has never been timed, and may be slow
            return max(patience_s, min(LEAST_PATIENCE_S, self._step.patience_s))
        return patience_s

    async def _forward(self, slot: Slot, exchange: Exchange, key: PassKey, lease: Lease) -> bool:
        step, work, positions = self._step, pack(exchange.work, lease.tray), exchange.work.layout.positions
        exchange.patience_s = self._patience_s(slot, exchange)
        terms = Terms(positions, exchange.patience_s, exchange.is_slow)
        try:
            prediction = await self._worker.call(Head.forward, self._sum, key, work, terms, step.callees[0].expected)
        finally:
            self._positions_going_forward -= positions
            self._stirred.set()
        if isinstance(prediction, BadTensor):
            exchange.prediction.set_exception(refusal_of(prediction))
        elif prediction:
            exchange.product, parcel = prediction
            self._products[exchange.product].unanswered += 1
            stamp = slot.stamp
            stamp.replica, stamp.replica_step = step.replica, key[1]
            summary, hidden = unpack(parcel)
            reply = pb.ForwardReply(stamp=stamp, prediction=summary)
            if self._context.base.config.logit_cap:
                reply.hidden = hidden
            else:
                exchange.hidden = hidden
            slot.await_gradient(exchange, reply)
            return True
        return False

    async def _backward(self, slot: Slot, exchange: Exchange, key: PassKey, lease: Lease) -> bool:
        """Returns whether the pass has joined the sum."""
        was_timed = bool(slot.turnarounds_s)
        await asyncio.wait([exchange.gradient], timeout=exchange.patience_s)
        after_s = time.monotonic() - self._began_at
        if exchange.is_slow or not was_timed:  # no budget could have kept out a quick leg that happens to be late
            self.waited_s = after_s
        if not exchange.gradient.done():
            exchange.gradient.set_result(None)
        await self._products[exchange.product].note_answer()
        gradient = pack(given, lease.tray) if (given := exchange.gradient.result()) else None
        result = await self._worker.call(Head.backward, self._sum, key, gradient, self._weight(slot, exchange))
        lease.is_answered = result is not None
        if result is None:
            return False
        if isinstance(result, BadTensor):
            exchange.result.set_result(refusal_of(result))
            return False
        counted = slot.count_step(exchange, turn=key[1] - self._step.number)
        counted.quick_after_s = 0.0 if self._step.is_slow(exchange.turnaround_s) else after_s
        self.passes.append(counted)
        exchange.result.set_result(unpack(result))
        return True

    def _hold(self, size: int) -> None:
        self._held_bytes += size
        self._pool.working_bytes += size

    def _weight(self, slot: Slot, exchange: Exchange) -> float:
        """Up to a full batch, a pass pulls in proportion to its examples, so a device gains nothing by small ones."""
        return slot.ticket.weight * math.sqrt(min(1.0, exchange.work.layout.examples / self._context.recipe.batch))
