"""A split server as a worker of its clusters' replicas. It does its part in a step, and adds what those below it did.

It keeps nothing from step to step but a copy of the latest weights, so it may come and go at any time.
"""

import asyncio
import time
from dataclasses import dataclass

from fleettune.model import footprint
from fleettune.model.adapter import initial_adapter
from fleettune.model.arrays import Floats
from fleettune.model.server_half import ServerHalf
from fleettune.split.compute_thread import ComputeThread, Stuck
from fleettune.split.hardware import NewHalf
from fleettune.split.pool import SlotPool
from fleettune.split.step import WorkerStep
from fleettune.store.context import Context
from fleettune.wire.steps import Step, Sum, add_up, with_gradient
from fleettune.wire.tree import Tree

KEEP_S = 30.0
"""How long the weights of a lane are kept after its last step."""


@dataclass
class LaneCopy:
    """This worker's copy of the weights of one lane of one cluster."""

    half: ServerHalf
    exact: bool
    weights: tuple[int, int] = 0, 0
    """Their replica, and its name for them."""
    unloaded: bytes = b""
    running: asyncio.Task[Floats | None] | None = None
    used_at: float = 0.0

    @property
    def is_idle(self) -> bool:
        return self.running is None or self.running.done()

    def load(self) -> None:
        self.half.take_sum()
        parameters, self.unloaded = self.unloaded, b""
        if parameters:
            self.half.load(parameters)


class Worker:
    def __init__(self, context: Context, thread: ComputeThread, pool: SlotPool, new_half: NewHalf) -> None:
        self._context, self._thread, self._pool, self._new_half = context, thread, pool, new_half
        self._tree = Tree(context.credentials, context.route)
        self._copy_bytes = footprint.replica_bytes(context.base.config, context.recipe.version_rank)
        self._copies: dict[tuple[str, int], LaneCopy] = {}
        self._latest_replicas: dict[str, int] = {}
        self._founding = asyncio.Lock()

    async def step(self, step: Step) -> Sum:
        """An earlier replica of the cluster gets nothing, so two halves of a parted deployment never share a leg."""
        if step.replica < self._latest_replicas.get(step.cluster, 0):
            return Sum()
        self._latest_replicas[step.cluster] = step.replica
        if step.is_roll_call:
            for each in step.workers[0].legs:
                if slot := self._pool.by_leg.get(each.leg):
                    slot.hear_roll_call(each.stored, step.is_last)
            return add_up(await self._tree.gather(step, step.workers[1:]), None, step.exact)[0]
        (own, gradient), below = await asyncio.gather(self._own_part(step), self._tree.gather(step, step.workers[1:]))
        return with_gradient(*add_up([own, *below], gradient, step.exact), step.exact)

    def tidy(self, now: float) -> None:
        for key, copy in list(self._copies.items()):
            if self._thread.is_stuck and copy.running and not copy.running.cancelling():
                copy.running.cancel()
            if copy.is_idle and now > copy.used_at + KEEP_S:
                self._drop(key)

    async def _own_part(self, step: Step) -> tuple[Sum, Floats | None]:
        started = time.monotonic()
        try:
            async with self._thread.unless_stuck():
                if (copy := await self._copy_for(step)) is None:
                    return Sum(), None
                own = WorkerStep(self._context, self._thread, self._pool, step)
                copy.running = running = asyncio.create_task(own.run(copy.half, copy.load))
                running.add_done_callback(_drop_traceback)
                await asyncio.wait([running])
        except Stuck:
            return Sum(), None
        if running.cancelled():
            return Sum(), None
        copy.used_at = time.monotonic()
        slots = filter(None, (self._pool.by_leg.get(each.leg) for each in step.workers[0].legs))
        turnarounds_s = {slot.ticket.leg: slot.turnaround_s for slot in slots if slot.turnaround_s}
        return Sum(b"", own.passes, turnarounds_s, 1, copy.used_at - started), running.result()

    async def _copy_for(self, step: Step) -> LaneCopy | None:
        """Ends any step of that lane which its caller has given up. None if it lacks the weights, or room for them."""
        key = step.cluster, step.lane
        async with self._founding:
            if key in self._copies and self._copies[key].exact != step.exact:
                self._drop(key)
            if key not in self._copies and self._make_room():
                self._copies[key] = LaneCopy(await self._thread.compute(self._blank_half, step.exact), step.exact)
                self._pool.working_bytes += self._copy_bytes
            if (copy := self._copies.get(key)) is None:
                return None
            copy.used_at = time.monotonic()
            if copy.running and copy.running.cancel():
                await asyncio.wait([copy.running])
        if step.parameters:
            copy.weights, copy.unloaded = (step.replica, step.weights), step.parameters
        return copy if copy.weights == (step.replica, step.weights) else None

    def _make_room(self) -> bool:
        for key, copy in sorted(self._copies.items(), key=lambda item: item[1].used_at):
            if copy.is_idle and not self._pool.has_room_for(self._copy_bytes):
                self._drop(key)
        return not self._copies or self._pool.has_room_for(self._copy_bytes)

    def _drop(self, key: tuple[str, int]) -> None:
        del self._copies[key]
        self._pool.working_bytes -= self._copy_bytes

    def _blank_half(self, exact: bool) -> ServerHalf:
        config, recipe = self._context.base.config, self._context.recipe
        return self._new_half(initial_adapter(config, recipe.version_rank), recipe.cut, exact)


def _drop_traceback(task: asyncio.Task[Floats | None]) -> None:
    """A cancelled task group leaves its frames, and so a step's tensors, in a cycle of references (Python 3.11)."""
    if task.cancelled():
        try:
            task.result()
        except asyncio.CancelledError as error:
            error.__traceback__ = None
