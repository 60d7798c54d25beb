"""A split server's part in one step: forward passes while a window is open, then their gradients, at fixed weights.

Promise 3 is kept here: a gradient that comes after its step has stopped waiting is refused, and is in no sum.
"""

import asyncio
import math
import time
from contextlib import suppress

from fleettune.model import footprint
from fleettune.model.codec import BadTensor
from fleettune.split.pool import SlotPool
from fleettune.split.slot import Exchange, Slot
from fleettune.split.worker.engines import EngineLost
from fleettune.split.worker.head import Head, SumKey
from fleettune.split.worker.link import WorkerLink
from fleettune.split.worker.trays import Lease, pack, unpack
from fleettune.store.context import Context
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused
from fleettune.wire.steps import FEW_ONE_IN, LAST_LANE, CountedPass, Step
from fleettune.wire.tensors import refusal_of

LAST_CALL_SHARE = 1 / 16
"""How much of a window is left for its last few passes. Any that miss it are first in the next."""


class ServerStep:
    def __init__(self, context: Context, worker: WorkerLink, pool: SlotPool, step: Step) -> None:
        self._context, self._worker, self._pool, self._step = context, worker, pool, step
        self._sum = SumKey(cluster=step.cluster, replica=step.replica, lane=step.lane, sum=step.sum)
        self._opened_at = time.monotonic()
        self._closes_at = self._opened_at + step.window_s
        self._stirred = asyncio.Event()
        self._unserved: list[Slot] = []
        self._taken: dict[Slot, Exchange] = {}
        self._held_bytes = self._positions_going_forward = 0
        self.passes: list[CountedPass] = []
        """Those whose gradients the worker has summed."""

    async def run(self) -> None:
        try:
            async with asyncio.TaskGroup() as trips:
                self._unserved = self._name_legs()
                while await self._wait_for_passes():
                    self._take_passes(trips)
                for slot in filter(self._is_ready, self._unserved):
                    if slot.waiting and slot.waiting.arrived_at < self._opened_at:
                        slot.waiting.was_left_behind = True
                await self._excuse_the_rest()
        finally:
            self._hold(-self._held_bytes)
            late = Refused(Reason.LATE_GRADIENT, f"step {self._step.number} has closed: send the activations again")
            for slot, exchange in self._taken.items():
                if not exchange.prediction.done():
                    slot.put_back(exchange)
                elif not exchange.result.done():
                    exchange.result.set_result(late)

    def _name_legs(self) -> list[Slot]:
        step, slots = self._step, []
        for progress in step.callees[0].legs:
            if (slot := self._pool.by_leg.get(progress.leg)) and slot.hear(step, progress, self._stirred):
                slots.append(slot)
        return slots

    async def _excuse_the_rest(self) -> None:
        own = self._step.callees[0]
        if absent := len(own.legs) - len(self._taken):
            with suppress(EngineLost):
                await self._worker.call(Head.excuse, self._sum, self._step.number, absent, own.expected)

    def _is_ready(self, slot: Slot) -> bool:
        """A leg that has proved too slow for this lane waits to be named by a slower one."""
        if slot.waiting is None or not slot.is_in(self._step):
            return False
        return self._step.lane == LAST_LANE or slot.turnaround_s <= self._step.patience_s

    def _is_expected(self, slot: Slot, now: float) -> bool:
        return not (slot.waiting or slot.is_closing) and now < slot.moved_at + self._step.patience_s

    async def _wait_for_passes(self) -> bool:
        """False once the window has closed, which is early if few others or none are about to come."""
        while (now := time.monotonic()) < self._closes_at:
            if any(map(self._is_ready, self._unserved)):
                if self._has_room:
                    return True
            elif not (expected := sum(self._is_expected(slot, now) for slot in self._unserved)):
                break
            elif expected * FEW_ONE_IN <= expected + len(self._taken):
                self._closes_at = min(self._closes_at, now + LAST_CALL_SHARE * self._step.window_s)
            self._stirred.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout(self._closes_at - now):
                    await self._stirred.wait()
        return False

    @property
    def _has_room(self) -> bool:
        """It gives the worker a product's worth for each of its cores at a time, so that a window bounds a step."""
        most_positions = (self._context.cores or 1) * self._worker.status.group_positions
        return not self._taken or (self._positions_going_forward < most_positions and self._pool.has_room_for(0))

    def _take_passes(self, trips: asyncio.TaskGroup) -> None:
        """Those that have waited longest first."""
        for slot in sorted(filter(self._is_ready, self._unserved), key=lambda slot: slot.waiting_since):
            if self._has_room and (exchange := slot.take_waiting()):
                self._taken[slot], positions = exchange, exchange.work.layout.positions
                self._unserved.remove(slot)
                self._positions_going_forward += positions
                self._hold(size := footprint.pass_bytes(self._context.base.config, positions))
                trips.create_task(self._take_through(slot, exchange, size))

    async def _take_through(self, slot: Slot, exchange: Exchange, held_bytes: int) -> None:
        """If the worker loses the pass, `run` puts it back or calls its gradient late."""
        with suppress(EngineLost), self._worker.trays.lease(len(exchange.work.hidden)) as lease:
            if await self._forward(slot, exchange, lease):
                await self._backward(slot, exchange, lease)
        self._hold(-held_bytes)
        self._stirred.set()

    async def _forward(self, slot: Slot, exchange: Exchange, lease: Lease) -> bool:
        step, work, positions = self._step, pack(exchange.work, lease.tray), exchange.work.layout.positions
        key, expected = (slot.ticket.leg, step.number), step.callees[0].expected
        prediction = await self._worker.call(Head.forward, self._sum, key, work, positions, expected, step.patience_s)
        self._positions_going_forward -= positions
        self._stirred.set()
        if isinstance(prediction, BadTensor):
            exchange.prediction.set_exception(refusal_of(prediction))
        elif prediction:
            stamp = slot.stamp
            stamp.replica, stamp.replica_step = step.replica, step.number
            slot.await_gradient(exchange, pb.ForwardReply(stamp=stamp, **unpack(prediction)._asdict()))
            return True
        return False

    async def _backward(self, slot: Slot, exchange: Exchange, lease: Lease) -> None:
        await asyncio.wait([exchange.gradient], timeout=self._step.patience_s)
        if not exchange.gradient.done():
            exchange.gradient.set_result(None)
        key, weight = (slot.ticket.leg, self._step.number), self._weight(slot, exchange)
        gradient = pack(given, lease.tray) if (given := exchange.gradient.result()) else None
        result = await self._worker.call(Head.backward, self._sum, key, gradient, weight)
        lease.is_answered = result is not None
        if isinstance(result, BadTensor):
            exchange.result.set_result(refusal_of(result))
        elif result is not None:
            self.passes.append(slot.count_step(exchange))
            exchange.result.set_result(unpack(result))

    def _hold(self, size: int) -> None:
        self._held_bytes += size
        self._pool.working_bytes += size

    def _weight(self, slot: Slot, exchange: Exchange) -> float:
        """Up to a full batch, a pass pulls in proportion to its examples, so a device gains nothing by small ones."""
        return slot.ticket.weight * math.sqrt(min(1.0, exchange.work.layout.examples / self._context.recipe.batch))
