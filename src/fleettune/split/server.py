"""The split server: opens a slot for a ticket, answers its steps, and gives a receipt once they are all stored.

It keeps nothing durable and never logs a tensor. If it dies, its legs are void and their examples are trained again.
"""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from contextlib import asynccontextmanager
from typing import Any, NoReturn, TypeVar

from fleettune.errors import UserError
from fleettune.model.adapter import VERSION_CODEC, packed_size
from fleettune.model.batch import Layout
from fleettune.model.codec import Codec, decode, encoded_size
from fleettune.model.footprint import server_flops
from fleettune.model.heap import keep_freed_memory
from fleettune.model.server_half import is_possible_gradient
from fleettune.split.compute_thread import ComputeThread
from fleettune.split.connections import IDLE_S, SPARE_CONNECTIONS, IdleConnections
from fleettune.split.evaluation import Evaluator
from fleettune.split.group import ReplicaGroup
from fleettune.split.hardware import Hardware, prepare
from fleettune.split.pool import GroupKey, SlotPool, group_of
from fleettune.split.replica import Replica
from fleettune.split.settings import Settings
from fleettune.split.slot import Slot
from fleettune.split.updates import UpdateWriter
from fleettune.split.versions import VersionCache
from fleettune.store.context import Context, check_terms, running
from fleettune.store.errors import StoreUnavailable
from fleettune.store.heads import Head, follow_heads
from fleettune.store.presence import Member, Roster, announce, beat
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused, TryAgain
from fleettune.wire.serving import Handlers, Limits, serving
from fleettune.wire.tensors import max_positions, refusing_bad_tensors

T = TypeVar("T")

DRAIN_S = 300
HAND_IN_S = 2.0
"""How long a device is given to hand in. Then its leg counts as load again, so slow aggregators slow the fleet."""


async def run(context: Context, settings: Settings) -> None:
    coordinators = await Roster.of(context.store, "coordinator")
    keep_freed_memory()
    hardware, settings = await asyncio.to_thread(prepare, context, settings)
    server = SplitServer(context, settings, coordinators, hardware)
    await follow_heads(context.store, server.hear)
    terms = await asyncio.to_thread(lambda: context.terms)
    # Until it has heard a coordinator it can judge neither its own terms nor a ticket's expiry, so it takes no leg.
    while not (agreed := [member.terms for member in coordinators.alive() if member.terms]):
        coordinators.check_rules()
        if context.stopping.is_set():
            return
        await asyncio.sleep(0.05)
    check_terms(terms, agreed[0])
    largest = encoded_size((server.max_positions, context.base.config.width), Codec.EXACT) + 1024
    limits = Limits(largest, read_s=600, connections=server.pool.capacity + SPARE_CONNECTIONS, idle_s=IDLE_S)
    handlers: Handlers = {
        calls.OPEN: server.open,
        calls.FORWARD: server.forward,
        calls.BACKWARD: server.backward,
        calls.CLOSE: server.close,
        calls.EVALUATE: server.evaluator.evaluate,
        calls.PREDICT: server.evaluator.predict,
    }
    async with (
        serving(context.listen, context.credentials, handlers, limits, server.admit),
        running(server.run_groups(), server.tidy(), announce(context.store, server.describe)),
        running(coordinators.keep_checking_rules()),
    ):
        await context.stopping.wait()
        await server.drain()


def pool_for(context: Context, settings: Settings, on_release: Callable[[Slot], None] = lambda slot: None) -> SlotPool:
    positions = max_positions(context.recipe.batch, context.token_limit)
    if (pool := SlotPool(context.base.config, context.recipe, settings, positions, on_release)).capacity < 1:
        raise UserError(f"A budget of {settings.budget_mb} MB holds no slot for this model: raise split.budget_mb.")
    return pool


class SplitServer:
    def __init__(self, context: Context, settings: Settings, coordinators: Roster, hardware: Hardware) -> None:
        self._context = context
        self._config = context.base.config
        self._coordinators = coordinators
        self._hardware = hardware
        self.max_positions = max_positions(context.recipe.batch, context.token_limit)
        self.pool = pool_for(context, settings, self._forget)
        self._worker = ComputeThread(lambda: len(self.pool.slots))
        self._versions = VersionCache(context)
        self._writer = UpdateWriter(context, self._worker, coordinators)
        self._groups: dict[GroupKey, ReplicaGroup] = {}
        self._new_groups: asyncio.Queue[GroupKey] = asyncio.Queue()
        self._replicas: dict[Slot, Replica] = {}
        """Where each slot's latest batch went forward."""
        self._stopped_at: dict[int, float] = {}
        self._idle = IdleConnections()
        self.evaluator = Evaluator(context, self._worker, self._versions, self.pool, coordinators, hardware.new_half)
        self._flops = 0.0

    @asynccontextmanager
    async def admit(self, device: str, call: calls.Call) -> AsyncIterator[None]:
        """A tensor is read only from a device whose slot has already paid for it."""
        if call in (calls.FORWARD, calls.BACKWARD):
            self._slot_of(device)
        elif call is calls.PREDICT:
            self.evaluator.session_of(device)
        yield

    async def open(self, device: str, request: pb.OpenRequest) -> pb.OpenReply:
        ticket = self._context.seal.verify(request.ticket, pb.Ticket, device)
        if (ticket.server, ticket.server_boot) != (self._context.name, self._context.boot):
            raise Refused(Reason.NO_SLOT, "this ticket is for another server, or from before this one restarted")
        if (now := self._coordinators.ledger_time()) is None:
            raise TryAgain("no coordinator has been heard yet")
        if now > ticket.expires_at:
            raise Refused(Reason.EXPIRED, "this ticket has expired")
        slot = self.pool.admit(ticket)
        self._idle.resume(device)

        def accept() -> Coroutine[Any, Any, pb.OpenReply]:
            if slot.begun:
                raise Refused(Reason.STALE_STAMP, "this leg has already begun")
            return self._open(slot)

        return await slot.once(pb.OpenRequest(), accept)

    async def forward(self, device: str, request: pb.ForwardRequest) -> pb.ForwardReply:
        slot = self._begun_slot_of(device)

        def accept() -> Coroutine[Any, Any, pb.ForwardReply]:
            layout = slot.check_forward(request, self._context.token_limit)
            return self._ending_on_a_lie(slot, self._forward(slot, layout, request))

        return await slot.once(request, accept)

    async def backward(self, device: str, request: pb.BackwardRequest) -> pb.BackwardReply:
        slot = self._begun_slot_of(device)

        def accept() -> Coroutine[Any, Any, pb.BackwardReply]:
            layout = slot.check_backward(request)
            return self._ending_on_a_lie(slot, self._backward(slot, layout, request))

        return await slot.once(request, accept)

    async def close(self, device: str, request: pb.CloseRequest) -> pb.CloseReply:
        ended = self.pool.ended.get(device)
        if ended and ended.receipt and ended.leg == request.stamp.leg:
            if pb.Receipt.FromString(ended.receipt.body).steps != request.stamp.step:
                raise Refused(Reason.STALE_STAMP, "this leg closed at another step")
            return pb.CloseReply(receipt=ended.receipt, hang_up=True)
        slot = self._begun_slot_of(device)

        def accept() -> Coroutine[Any, Any, pb.CloseReply]:
            slot.check_close(request)
            return self._close(slot)

        return await slot.once(request, accept)

    def hear(self, head: Head) -> None:
        for group in self._groups.values():
            group.hear(head)

    def describe(self) -> Member:
        now, pool, busy_s = time.monotonic(), self.pool, self._worker.busy_s
        return self._context.member(
            slots=pool.capacity,
            slots_taken=len(pool.slots),
            overdue=sum(slot.is_overdue(now) for slot in pool.slots.values()),
            stopped=list(self._stopped_at),
            budget_bytes=pool.budget_bytes,
            used_bytes=pool.used_bytes,
            flops_per_s=self._flops / busy_s if self._flops else self._hardware.flops_per_s,
            busy_s=busy_s,
        )

    async def run_groups(self) -> NoReturn:
        async with asyncio.TaskGroup() as tasks:
            while True:
                tasks.create_task(self._run_group(await self._new_groups.get()))

    async def tidy(self) -> NoReturn:
        while True:
            await asyncio.sleep(0.5)
            self.pool.tidy(now := time.monotonic(), self._writer.now())
            self._stopped_at = {leg: at for leg, at in self._stopped_at.items() if now < at + HAND_IN_S}
            self.evaluator.tidy(now)

    async def drain(self) -> None:
        """Tells the coordinators to send nobody more, and serves those who were already on their way."""
        await beat(self._context.store, self.describe())
        give_up_at = time.monotonic() + DRAIN_S
        await asyncio.sleep(1)
        while self.pool.slots and time.monotonic() < give_up_at:
            await asyncio.sleep(0.1)

    async def _run_group(self, key: GroupKey) -> None:
        def end() -> None:
            del self._groups[key]
            self.pool.replicas.pop(key, None)

        await self._groups[key].run(end)

    async def _open(self, slot: Slot) -> pb.OpenReply:
        ticket, key = slot.ticket, group_of(slot.ticket)
        try:
            packed = await self._versions.get(ticket.weights)
        except StoreUnavailable as error:
            raise TryAgain(f"the version cannot be read: {error}") from None
        if key not in self._groups:
            parts = self._context, self._worker, self.pool, self._versions, self._writer, self._hardware.new_half
            self._groups[key] = ReplicaGroup(*parts, ticket, packed)
            self._new_groups.put_nowait(key)
        self._groups[key].join(ticket)
        slot.begin()
        below_cut = packed_size(self._config, range(ticket.cut), ticket.version_rank, VERSION_CODEC)
        return pb.OpenReply(stamp=slot.stamp, adapter=packed[:below_cut])

    async def _forward(self, slot: Slot, layout: Layout, request: pb.ForwardRequest) -> pb.ForwardReply:
        started = time.monotonic()
        replica, patience_s = await self._groups[group_of(slot.ticket)].replica_for(slot)
        self._replicas[slot] = replica
        step, prediction = await replica.forward(slot, layout, request, patience_s)
        if self.pool.slots.get(slot.ticket.device) is not slot:  # replaced meanwhile
            self._replicas.pop(slot, None)
            replica.stop_waiting_for(slot)
        stamp = slot.await_gradient(layout, replica.id, step)
        return pb.ForwardReply(stamp=stamp, **prediction._asdict(), server_s=time.monotonic() - started)

    async def _backward(self, slot: Slot, layout: Layout, request: pb.BackwardRequest) -> pb.BackwardReply:
        started, ticket, answers = time.monotonic(), slot.ticket, layout.answer_positions
        gradient_AD = decode(request.gradient, (answers, self._config.width), Codec(ticket.codec))
        if not is_possible_gradient(gradient_AD, self._hardware.longest_head_row):
            raise Refused(Reason.IMPOSSIBLE_GRADIENT, "no label gives a gradient so large")
        if (replica := self._replicas.get(slot)) is None:
            raise Refused(Reason.NO_SLOT, "this leg has ended")
        group = self._groups[group_of(ticket)]
        gradient = await replica.backward(slot, request.stamp.replica_step, gradient_AD)
        slot.count_step(layout)
        group.count(len(layout.lengths))
        rank = self._context.recipe.version_rank
        self._flops += layout.positions * server_flops(self._config, ticket.cut, rank, answers / layout.positions)
        return pb.BackwardReply(
            stamp=request.stamp, gradient=gradient, server_s=time.monotonic() - started, rate=group.rate
        )

    async def _close(self, slot: Slot) -> pb.CloseReply:
        started = time.monotonic()
        self._forget(slot)
        self._stopped_at[slot.ticket.leg] = math.inf
        await beat(self._context.store, self.describe())  # so that another leg can begin at once
        await slot.all_stored()
        self._stopped_at[slot.ticket.leg] = time.monotonic()
        receipt = self._context.seal.sign(slot.receipt)
        self.pool.release(slot, "closed", receipt)
        hang_up = not self._idle.keep(slot.ticket.device, time.monotonic())
        return pb.CloseReply(receipt=receipt, server_s=time.monotonic() - started, hang_up=hang_up)

    async def _ending_on_a_lie(self, slot: Slot, work: Awaitable[T]) -> T:
        try:
            with refusing_bad_tensors():
                return await work
        except Refused as refusal:
            if refusal.reason in (Reason.NOT_FINITE, Reason.IMPOSSIBLE_GRADIENT):
                self.pool.release(slot, refusal.reason)
                await self._writer.report(slot.ticket.leg, refusal)
            raise

    def _forget(self, slot: Slot) -> None:
        if replica := self._replicas.pop(slot, None):
            replica.stop_waiting_for(slot)

    def _slot_of(self, device: str) -> Slot:
        if (slot := self.pool.slots.get(device)) is None:
            raise Refused(Reason.NO_SLOT, "this device has no slot here: its leg has ended, or never began")
        return slot

    def _begun_slot_of(self, device: str) -> Slot:
        if not (slot := self._slot_of(device)).begun:
            raise Refused(Reason.STALE_STAMP, "this leg has not begun")
        return slot
