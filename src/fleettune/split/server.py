"""The split server: opens a slot for a ticket, answers its passes, and gives receipts for those that are stored.

It keeps nothing durable and never logs a tensor. If it dies, its devices get their receipts from an aggregator.
"""

import asyncio
import dataclasses
import operator
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Coroutine
from contextlib import AbstractAsyncContextManager, asynccontextmanager, nullcontext, suppress
from typing import Any, NoReturn, TypeVar

import psutil
from msgspec.structs import replace

from fleettune.errors import UserError
from fleettune.ledger import records
from fleettune.model.adapter import VERSION_CODEC, packed_size
from fleettune.model.codec import Codec, decode, encoded_size
from fleettune.model.gpu.claim import count_gpus
from fleettune.model.heap import keep_freed_memory
from fleettune.model.noise import ERROR_GAIN
from fleettune.model.server_half import is_possible_gradient
from fleettune.split.answering import Answerer
from fleettune.split.demand import BusyShare, legs_wanted
from fleettune.split.evaluation import Evaluator
from fleettune.split.marking import mark_for_coordinators
from fleettune.split.orders import Orders
from fleettune.split.pool import TIDY_EVERY_S, SlotPool
from fleettune.split.settings import SERVERS_A_GPU, Settings
from fleettune.split.slot import Exchange, Slot
from fleettune.split.versions import VersionCache
from fleettune.split.worker.engine import Setup
from fleettune.split.worker.link import LOOK_EVERY_S, WorkerLink
from fleettune.split.worker.trays import OnArrival
from fleettune.store.context import Context, check_terms, running
from fleettune.store.errors import StoreUnavailable
from fleettune.store.presence import BEAT_S, LOST_AFTER_S, Member, Roster, beat
from fleettune.store.reach import StoreReach
from fleettune.store.receipts import ask_for_version
from fleettune.store.succession import mark_start
from fleettune.wire import calls, deadlines
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.caller import refuse_replaced
from fleettune.wire.refusals import Reason, Refused, TryAgain
from fleettune.wire.serving import Handlers, Limits, serving
from fleettune.wire.tensors import check_stamp, max_positions, refusing_bad_tensors
from fleettune.wire.tree import serving_steps

T = TypeVar("T")

DRAIN_S = 300
IDLE_S = 10
SPARE_CONNECTIONS = 368
"""For callers with no slot: about as many as an aggregator has. Each costs 200 KB, and a flood takes them all."""


async def run(context: Context, settings: Settings) -> None:
    coordinators = await Roster.of(context.store, "coordinator")
    keep_freed_memory()
    server = SplitServer(context, settings, coordinators)
    async with running(server.worker.keep_up()):
        await _serve(context, server, coordinators)


async def _serve(context: Context, server: "SplitServer", coordinators: Roster) -> None:
    terms = await asyncio.to_thread(lambda: context.terms)
    # Until it has heard a coordinator it can judge neither its own terms nor a ticket's expiry, so it takes no leg.
    while not (await _may_start(context, coordinators, terms) and server.worker.status.engines):
        if server.worker.status.trouble:
            raise server.worker.status.trouble
        coordinators.check_rules()
        if context.stopping.is_set():
            return
        await asyncio.sleep(0.05)
    await mark_start(context.store)
    largest = encoded_size((server.max_positions, context.base.config.width), Codec.EXACT) + 1024
    limits = Limits(largest, read_s=600, connections=SPARE_CONNECTIONS, idle_s=IDLE_S)
    handlers: Handlers = {
        calls.OPEN: server.open,
        calls.FORWARD: server.forward,
        calls.BACKWARD: server.backward,
        calls.CLOSE: server.close,
        calls.EVALUATE: server.evaluator.evaluate,
        calls.PREDICT: server.evaluator.predict,
        calls.ASK: server.answerer.ask,
    }
    reach = StoreReach(context.store, server.admit)

    def admit(device: str, call: calls.Call) -> AbstractAsyncContextManager[object]:
        """Admits a call. Only a beginning reads the store, so a leg that is under way can go on without it."""
        return (reach.admit if call in (calls.OPEN, calls.EVALUATE) else server.admit)(device, call)

    async with (
        running(reach.watch(), server.mark_evaluation_sets(), server.answerer.run()),
        serving_steps(context.peer_listen, context.credentials, server.orders.obey),
        serving(context.listen, context.credentials, handlers, limits, admit, server.has_business, context.is_proxied),
        running(server.tidy(), coordinators.keep_checking_rules(), _keep_agreeing(coordinators, terms)),
        running(server.announce(terms)),
    ):
        await context.stopping.wait()
        await server.drain()


async def _may_start(context: Context, coordinators: Roster, terms: records.Terms) -> bool:
    try:
        return _is_agreed(coordinators, terms)
    except UserError:
        await context.leave_wish()
        raise


def _is_agreed(coordinators: Roster, terms: records.Terms) -> bool:
    """False while no coordinator is heard. Raises if none of them has these terms, as after a rebase."""
    theirs = [member.terms for member in coordinators.alive() if member.terms]
    if theirs and terms not in theirs:
        check_terms(terms, theirs[0])
    return bool(theirs)


async def _keep_agreeing(coordinators: Roster, terms: records.Terms) -> NoReturn:
    while True:
        _is_agreed(coordinators, terms)
        await asyncio.sleep(BEAT_S)


def pool_for(context: Context, settings: Settings) -> SlotPool:
    if settings.gpu and not settings.budget_mb:  # slots are in the host's memory
        share_bytes = psutil.virtual_memory().total // (SERVERS_A_GPU * (count_gpus() or 1))
        settings = dataclasses.replace(settings, budget_mb=share_bytes >> 20)
    positions = max_positions(context.recipe.batch, context.token_limit)
    pool = SlotPool(context.base.config, context.recipe, settings, positions, context.cores or 1)
    pool.check_has_room()
    return pool


class SplitServer:
    def __init__(self, context: Context, settings: Settings, coordinators: Roster) -> None:
        self._context = context
        self._config = context.base.config
        self._coordinators = coordinators
        self.max_positions = max_positions(context.recipe.batch, context.token_limit)
        self.pool = pool_for(context, settings)
        setup = Setup(
            model=str(context.base.folder),
            rank=context.recipe.version_rank,
            cut=context.recipe.cut,
            gpu=settings.gpu,
            graphs_bytes=None if settings.gpu and not settings.budget_mb else self.pool.graphs_bytes,
            longest_piece_s=context.longest_piece_s,
        )
        self.worker = WorkerLink(context, setup)
        self._versions = VersionCache(context, self.worker)
        self._busy = BusyShare(time.monotonic())
        self._opened_at: dict[int, float] = {}
        self.orders = Orders(context, self.worker, self.pool)
        self.evaluator = Evaluator(context, self._versions, self.pool, coordinators)
        self.answerer = Answerer(context, coordinators)

    @asynccontextmanager
    async def admit(self, device: str, call: calls.Call) -> AsyncIterator[None]:
        """A tensor is read only from a device that has a slot, and in its turn unless a step is waiting for it."""
        turn: AbstractAsyncContextManager[None] = nullcontext()
        if call in (calls.FORWARD, calls.BACKWARD):
            slot = self._slot_of(device)
            if call is calls.FORWARD or not slot.owes_gradient:
                turn = self.pool.uploads.turn(slot)
        elif call is calls.PREDICT:
            self.evaluator.session_of(device)
        async with turn:
            yield

    def has_business(self, device: str) -> bool:
        return device in self.pool.slots or self.evaluator.is_measuring(device) or self.answerer.is_asking(device)

    async def open(self, device: str, request: pb.OpenRequest) -> pb.OpenReply:
        ticket = self._context.seal.verify(request.ticket, pb.Ticket, device)
        refuse_replaced(ticket.replaced_keys)
        if (ticket.server, ticket.server_boot) != (self._context.name, self._context.boot):
            raise Refused(Reason.NO_SLOT, "this ticket is for another server, or from before this one restarted")
        if (now := self._coordinators.ledger_time()) is None:
            raise TryAgain("no coordinator has been heard yet")
        if now > ticket.expires_at or ticket.revocations < self._coordinators.revocations():
            raise Refused(Reason.EXPIRED, "this ticket has expired")
        slot = self.pool.admit(ticket)
        self._opened_at[ticket.leg] = slot.opened_at

        def accept() -> Coroutine[Any, Any, pb.OpenReply]:
            if slot.begun:
                raise Refused(Reason.STALE_STAMP, "this leg has already begun")
            return self._open(slot)

        return await slot.once(pb.OpenRequest(), accept)

    async def forward(self, device: str, request: pb.ForwardRequest) -> pb.ForwardReply:
        slot = self._begun_slot_of(device)
        self.pool.uploads.note_read(slot)

        def accept() -> Coroutine[Any, Any, pb.ForwardReply]:
            work = slot.check_forward(request, self._context.token_limit)
            if len(work.hidden) != encoded_size((work.layout.positions, self._config.width), work.codec):
                raise Refused(Reason.MALFORMED, "the activations are not of the size that the lengths give")
            if slot.receipt.steps and self._context.stopping.is_set():  # unstored ones may go with their aggregator
                raise Refused(Reason.OVER_TICKET, "this server is stopping, so the leg may only close")
            self.pool.charge(slot, len(work.hidden))
            return self._ending_on_a_lie(slot, slot.predict(work, request.is_repeat))

        return await slot.once(request, accept)

    async def backward(self, device: str, request: pb.BackwardRequest) -> pb.BackwardReply:
        slot = self._begun_slot_of(device)

        def accept() -> Coroutine[Any, Any, pb.BackwardReply]:
            return self._ending_on_a_lie(slot, self._backward(slot, slot.check_backward(request), request))

        return await slot.once(request, accept)

    async def close(self, device: str, request: pb.CloseRequest) -> pb.CloseReply:
        ended = self.pool.ended.get(device)
        if ended and ended.receipt and ended.leg == request.stamp.leg:
            refuse_replaced(ended.replaced_keys)
            return pb.CloseReply(receipt=ended.receipt)
        slot = self._begun_slot_of(device)

        def accept() -> Coroutine[Any, Any, pb.CloseReply]:
            check_stamp(request.stamp, slot.stamp)
            return self._close(slot)

        return await slot.once(request, accept)

    def describe(self) -> Member:
        now, pool, status, cores = time.monotonic(), self.pool, self.worker.status, self._context.cores
        self._opened_at = {leg: at for leg, at in self._opened_at.items() if now < at + LOST_AFTER_S}
        legs, queued = len(pool.slots), sum(slot.is_queued(now) for slot in pool.slots.values())
        active = legs - sum(slot.is_idle(now) for slot in pool.slots.values())
        free_slots = pool.capacity - legs if status.engines else 0
        return self._context.member(
            worker=status.boot,
            cores=cores,
            is_stuck=not status.engines,
            wants=legs_wanted(self._busy.update(now, status.busy_s), active, queued, free_slots, cores=cores or 1),
            opened=list(self._opened_at),
            slots=pool.capacity,
            slots_taken=legs,
            budget_bytes=pool.budget_bytes,
            used_bytes=pool.used_bytes + cores * status.shared_bytes,
            busy_s=status.busy_s,
        )

    async def announce(self, terms: records.Terms) -> NoReturn:
        """Also between beats when legs have come or gone, since devices get tickets only by what it has said."""
        beat_at, legs = 0.0, {*self.pool.by_leg}
        while True:
            if time.monotonic() >= beat_at or self.pool.by_leg.keys() != legs:
                beat_at, legs = time.monotonic() + BEAT_S - LOOK_EVERY_S / 2, {*self.pool.by_leg}
                await beat(self._context.store, replace(self.describe(), terms=terms))
            await asyncio.sleep(LOOK_EVERY_S)

    async def mark_evaluation_sets(self) -> NoReturn:
        await mark_for_coordinators(self._context, self._versions)

    async def tidy(self) -> NoReturn:
        context = self._context
        aggregators = await Roster.of(context.store, "aggregator")
        while True:
            await asyncio.sleep(TIDY_EVERY_S)
            is_missed = any(context.name in each.unanswering for each in aggregators.alive())
            self.pool.tidy(
                now := time.monotonic(),
                ledger_time=self._coordinators.ledger_time() or 0.0,
                is_stopping=context.stopping.is_set(),
                is_cut_off=is_missed or not context.store.is_in_reach,
            )
            self.evaluator.tidy(now)
            self.answerer.tidy(now)

    async def drain(self) -> None:
        """Tells the coordinators to send nobody more, and lets its legs close and owners read its worker's layers."""
        await beat(self._context.store, self.describe())
        give_up_at = time.monotonic() + DRAIN_S
        await asyncio.sleep(1)
        while self.pool.slots and time.monotonic() < give_up_at:
            await asyncio.sleep(0.1)
        self.worker.is_leaving = True
        await self.worker.look()
        while self.worker.status.must_stay and time.monotonic() < give_up_at:
            await asyncio.sleep(LOOK_EVERY_S)

    async def _open(self, slot: Slot) -> pb.OpenReply:
        ticket = slot.ticket
        below_cut = packed_size(self._config, range(ticket.cut), ticket.version_rank, VERSION_CODEC)
        try:
            packed = await self._versions.from_below(ticket.weights, below_cut)
        except StoreUnavailable as error:
            raise TryAgain(f"the version cannot be read: {error}") from None
        slot.begun = True
        return pb.OpenReply(stamp=slot.stamp, adapter=packed)

    async def _backward(self, slot: Slot, exchange: Exchange, request: pb.BackwardRequest) -> pb.BackwardReply:
        encoded = request.gradient, (exchange.work.layout.answer_positions, self._config.width), exchange.work.codec
        if not is_possible_gradient(decode(*encoded), self.worker.status.longest_head_row):
            raise Refused(Reason.IMPOSSIBLE_GRADIENT, "no label gives a gradient so large")
        slot.note_gradient(exchange)
        if exchange.gradient.done():
            raise Refused(Reason.LATE_GRADIENT, "the replica's step has closed: send the activations again")
        gradient, is_private = OnArrival(decode, *encoded), self._context.guarantee
        exchange.gradient.set_result(OnArrival(operator.mul, gradient, ERROR_GAIN) if is_private else gradient)
        if isinstance(result := await exchange.result, Refused):
            raise Refused(result.reason, result.why)
        receipt = self._context.seal.sign(slot.receipt) if slot.receipt.steps else None
        return pb.BackwardReply(
            stamp=request.stamp,
            gradient=result,
            hidden=exchange.hidden,
            receipt=receipt,
            turnaround_s=exchange.turnaround_s,
            deadline_s=deadlines.deadline_s(self.worker.status.forward_s),
            extra_examples=slot.extra_examples,
        )

    async def _close(self, slot: Slot) -> pb.CloseReply:
        if slot.receipt.steps < slot.steps:
            await ask_for_version(self._context.store.bus, slot.ticket.leg, slot.steps)
        if not slot.steps or not (await slot.all_stored()).steps:
            if slot.steps and slot.begin_again():  # its steps went with their replica
                return pb.CloseReply(stamp=slot.stamp)
            self.pool.release(slot, Reason.LEG_VOID)
            raise Refused(Reason.LEG_VOID, "none of this leg's steps is in a version")
        receipt = self._context.seal.sign(slot.receipt)
        self.pool.release(slot, "closed", receipt)
        return pb.CloseReply(receipt=receipt)

    async def _ending_on_a_lie(self, slot: Slot, work: Awaitable[T]) -> T:
        """The ledger is told, so that a device which keeps sending bad tensors is excluded for the night."""
        try:
            with refusing_bad_tensors():
                return await work
        except Refused as refusal:
            if refusal.reason in (Reason.NOT_FINITE, Reason.IMPOSSIBLE_GRADIENT):
                self.pool.release(slot, refusal.reason)
                record = records.Refusal(slot.ticket.leg, refusal.reason, refusal.why)
                with suppress(StoreUnavailable):  # A time of 0 leaves the ledger's clock to those who follow it.
                    await self._context.store.log.append(
                        records.encode(records.Envelope(record, secrets.randbits(63), 0.0))
                    )
            raise

    def _slot_of(self, device: str) -> Slot:
        if (slot := self.pool.slots.get(device)) is None:
            raise Refused(Reason.NO_SLOT, "this device has no slot here: its leg has ended, or never began")
        refuse_replaced(slot.ticket.replaced_keys)
        return slot

    def _begun_slot_of(self, device: str) -> Slot:
        if not (slot := self._slot_of(device)).begun:
            raise Refused(Reason.STALE_STAMP, "this leg has not begun")
        return slot
