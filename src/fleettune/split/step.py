"""A worker's part in one step: forward passes while a window is open, and then their gradients, all at fixed weights.

Promise 3 is kept here: a gradient that comes after its step has stopped waiting is refused, and is in no sum.
Forward passes go before any backward pass, so that a short window holds many and devices begin their turnaround early.
"""

import asyncio
import math
import time
from collections.abc import Callable
from contextlib import suppress

from fleettune.model import footprint
from fleettune.model.arrays import Floats
from fleettune.model.codec import BadTensor
from fleettune.model.server_half import Activations, ServerHalf
from fleettune.split.compute_thread import ComputeThread
from fleettune.split.pool import SlotPool
from fleettune.split.slot import Exchange, Slot
from fleettune.store.context import Context
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused
from fleettune.wire.steps import FEW_ONE_IN, CountedPass, Step
from fleettune.wire.tensors import refusal_of

LAST_CALL_SHARE = 1 / 16
"""How much of a window is left for its last few passes. Any that miss it are first in the next."""

Group = dict[Slot, Exchange]
"""Passes that go into one product."""


class WorkerStep:
    def __init__(self, context: Context, thread: ComputeThread, pool: SlotPool, step: Step) -> None:
        self._context, self._thread, self._pool, self._step = context, thread, pool, step
        self._opened_at = time.monotonic()
        self._closes_at = self._opened_at + step.window_s
        self._stirred = asyncio.Event()
        self._unserved: list[Slot] = []
        self._taken: Group = {}
        self._held_bytes = 0
        self.passes: list[CountedPass] = []
        """Those that are in the half's sum."""

    async def run(self, half: ServerHalf, load: Callable[[], None]) -> Floats | None:
        """Returns the sum. `load` gives the half this step's weights and an empty sum, if anybody comes."""
        try:
            async with asyncio.TaskGroup() as backward:
                self._unserved = self._name_legs()
                while await self._wait_for_passes():
                    if not self._taken:
                        await self._thread.compute(load, rank=0)
                    if not await self._forward(half, backward):
                        break
                for slot in filter(self._is_ready, self._unserved):
                    if slot.waiting and slot.waiting.arrived_at < self._opened_at:
                        slot.waiting.was_left_behind = True
            return await self._thread.compute(half.take_sum, rank=0) if self.passes else None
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
        for progress in step.workers[0].legs:
            if (slot := self._pool.by_leg.get(progress.leg)) and slot.hear(step, progress, self._stirred):
                slots.append(slot)
        return slots

    def _is_ready(self, slot: Slot) -> bool:
        """A leg that has proved too slow for lane 0 waits to be named by another."""
        return slot.waiting is not None and (self._step.lane > 0 or slot.turnaround_s <= self._step.patience_s)

    def _is_expected(self, slot: Slot, now: float) -> bool:
        return not (slot.waiting or slot.is_closing) and now < slot.moved_at + self._step.patience_s

    async def _wait_for_passes(self) -> bool:
        """False once the window has closed, which is early if few others or none are about to come."""
        while (now := time.monotonic()) < self._closes_at:
            if any(map(self._is_ready, self._unserved)):
                return True
            if not (expected := sum(self._is_expected(slot, now) for slot in self._unserved)):
                break
            if expected * FEW_ONE_IN <= expected + len(self._taken):
                self._closes_at = min(self._closes_at, now + LAST_CALL_SHARE * self._step.window_s)
            self._stirred.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout(self._closes_at - now):
                    await self._stirred.wait()
        return False

    def _take_group(self, most_positions: int) -> Group:
        """Those that have waited longest first."""
        group, positions = {}, 0
        for slot in sorted(filter(self._is_ready, self._unserved), key=lambda slot: slot.waiting_since):
            if positions < most_positions and (exchange := slot.take_waiting()):
                group[slot], positions = exchange, positions + exchange.work.layout.positions
                self._unserved.remove(slot)
        self._taken |= group
        return group

    async def _forward(self, half: ServerHalf, backward: asyncio.TaskGroup) -> bool:
        """Returns whether there is memory for more. A graph that does not fit is worked out a second time."""
        if not (group := self._take_group(half.group_positions)):
            return True
        passes, config, step = [exchange.work for exchange in group.values()], self._context.base.config, self._step
        positions = sum(each.layout.positions for each in passes)
        size = footprint.pass_bytes(config, positions)
        graph_bytes = half.graph_bytes([each.layout for each in passes])
        has_room, keep_graph = self._pool.has_room_for(size), self._pool.has_room_for(size + graph_bytes)
        self._hold(held := size + graph_bytes * keep_graph)
        predictions, activations = await self._thread.compute(half.forward, passes, keep_graph, rank=step.lane)
        for (slot, exchange), prediction in zip(group.items(), predictions, strict=True):
            if isinstance(prediction, BadTensor):
                exchange.prediction.set_exception(refusal_of(prediction))
                exchange.gradient.set_result(None)
            else:
                stamp = slot.stamp
                stamp.replica, stamp.replica_step = step.replica, step.number
                slot.await_gradient(exchange, pb.ForwardReply(stamp=stamp, **prediction._asdict()))
        backward.create_task(self._backward(half, group, activations, held))
        return has_room

    def _hold(self, size: int) -> None:
        self._held_bytes += size
        self._pool.working_bytes += size

    async def _backward(self, half: ServerHalf, group: Group, activations: Activations, held_bytes: int) -> None:
        await asyncio.wait([exchange.gradient for exchange in group.values()], timeout=self._step.patience_s)
        for exchange in group.values():
            if not exchange.gradient.done():
                exchange.gradient.set_result(None)
        gradients = [exchange.gradient.result() for exchange in group.values()]
        weights = [self._weight(slot, exchange) for slot, exchange in group.items()]
        rank = 1 + self._step.lane
        results = await self._thread.compute(half.backward, activations, gradients, weights, rank=rank)
        self._hold(-held_bytes)
        for (slot, exchange), result in zip(group.items(), results, strict=True):
            if isinstance(result, BadTensor):
                exchange.result.set_result(refusal_of(result))
            elif result is not None:
                self.passes.append(slot.count_step(exchange))
                exchange.result.set_result(result)

    def _weight(self, slot: Slot, exchange: Exchange) -> float:
        """Up to a full batch, a pass pulls in proportion to its examples, so a device gains nothing by small ones."""
        return slot.ticket.weight * math.sqrt(min(1.0, len(exchange.work.layout.lengths) / self._context.recipe.batch))
