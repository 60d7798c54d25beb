"""Carries out an owner's orders with the machine's worker, and passes them on to the split servers below this one."""

import asyncio
import time
from collections.abc import Sequence

from msgspec.structs import replace

from fleettune.split.pool import SlotPool
from fleettune.split.step import ServerStep
from fleettune.split.worker.engines import EngineLost
from fleettune.split.worker.head import Head
from fleettune.split.worker.link import WorkerLink
from fleettune.store.context import Context
from fleettune.wire.steps import AnyOrder, Collect, LegProgress, Outcome, Share, Step, combined
from fleettune.wire.tree import Tree


class Orders:
    def __init__(self, context: Context, worker: WorkerLink, pool: SlotPool) -> None:
        self._context, self._worker, self._pool = context, worker, pool
        self._tree = Tree(context.credentials, context.route)
        self._latest_replicas: dict[str, int] = {}
        self._latest_steps: dict[str, tuple[tuple[int, int], asyncio.Task[Outcome]]] = {}
        """For each cluster: the replica and the number of its latest step, and this server's part in it."""
        self._named: dict[str, dict[int, LegProgress]] = {}
        """For each cluster, the legs that its latest step names here."""

    async def obey(self, order: AnyOrder) -> Outcome:
        began = time.monotonic()
        outcome = await self._carry_out(order)
        return replace(outcome, took_s=time.monotonic() - began)

    async def _carry_out(self, order: AnyOrder) -> Outcome:
        """An earlier replica of the cluster gets nothing, so two halves of a parted deployment never share a leg."""
        if order.replica < self._latest_replicas.get(order.cluster, 0):
            return Outcome()
        self._latest_replicas[order.cluster], others = order.replica, order.callees[1:]
        match order:
            case Collect():
                below = await self._tree.gather(order, others)
                own = await self._tell_worker(order, below)
                total = combined([own, *below])
                done = total.done if own.done else []
                return replace(own, done=done, unreached=total.unreached, slow_links=total.slow_links)
            case Share() if not order.layers:
                own = await self._tell_worker(order)
                below = await self._tree.gather(replace(order, layers=own.layers), others if own.done else [])
            case Step() | Share():
                part = self._step(order) if isinstance(order, Step) else self._tell_worker(order)
                own, below = await asyncio.gather(part, self._tree.gather(order, others))
            case _:
                return await self._tell_worker(order)
        return combined([own, *below])

    async def _tell_worker(self, order: AnyOrder, below: Sequence[Outcome] = ()) -> Outcome:
        own = replace(order, callees=[replace(order.callees[0], legs=[])])
        try:
            return await self._worker.call(Head.obey, own, [each for each in below if each.layers])
        except EngineLost:
            return Outcome()

    async def _step(self, step: Step) -> Outcome:
        """A step is taken once, however often it comes, and goes on if its caller dies: another may ask for it."""
        if step.is_roll_call:
            for each in step.callees[0].legs:
                if slot := self._pool.by_leg.get(each.leg):
                    slot.hear_roll_call(each.stored, step.is_last)
            return Outcome()
        rank = step.replica, step.number
        latest, running = self._latest_steps.get(step.cluster, (rank, None))
        if rank < latest:
            return Outcome()
        if rank > latest or running is None:
            if (since := step.callees[0].since) and (step.replica, since) != latest:
                return Outcome()
            running = asyncio.create_task(self._take_part(self._with_all_legs(step), earlier=running))
            running.add_done_callback(_drop_traceback)
            self._latest_steps[step.cluster] = rank, running
        await asyncio.wait([running])
        if running.cancelled():
            return Outcome()
        return replace(running.result(), informed=[(step.callees[0].name, self._context.boot)])

    def _with_all_legs(self, step: Step) -> Step:
        """Returns this server's part of the order, with the legs that have not changed as well."""
        own = step.callees[0]
        named = self._named[step.cluster] if own.since else {}
        for number in own.gone:
            named.pop(number, None)
        named.update((each.leg, each) for each in own.legs)
        self._named[step.cluster] = named
        return replace(step, callees=[replace(own, legs=[*named.values()])])

    async def _take_part(self, step: Step, earlier: asyncio.Task[Outcome] | None) -> Outcome:
        """First ends the cluster's earlier step, which the owner has given up if it is still running."""
        if earlier and earlier.cancel():
            await asyncio.wait([earlier])
        if not (outcome := await self._tell_worker(step)).done:
            return outcome
        await (own := ServerStep(self._context, self._worker, self._pool, step)).run()
        passes = [replace(each, worker=outcome.done[0]) for each in own.passes]
        absent = [each.leg for each in step.callees[0].legs if each.leg not in self._pool.by_leg]
        return replace(
            outcome,
            passes=passes,
            absent=absent,
            turnarounds_s=own.turnarounds_s,
            waited_s=own.waited_s,
        )


def _drop_traceback(task: asyncio.Task[Outcome]) -> None:
    """A cancelled task group leaves its frames, and so a step's tensors, in a cycle of references (Python 3.11)."""
    if task.cancelled():
        try:
            task.result()
        except asyncio.CancelledError as error:
            error.__traceback__ = None
