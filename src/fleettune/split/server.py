"""The split server: opens a seat for a ticket, answers its steps, and stores its half at the end.

It keeps nothing durable and never logs a tensor. If it dies, its legs are lost and their examples are trained again.
"""

import asyncio
import time
from collections.abc import AsyncIterator, Coroutine
from contextlib import asynccontextmanager
from typing import Any, NoReturn

from fleettune.errors import UserError
from fleettune.model.adapter import pack
from fleettune.model.arrays import Floats
from fleettune.model.batch import Layout
from fleettune.model.codec import Codec, decode, encode, encoded_size
from fleettune.model.engine import Engine
from fleettune.model.footprint import server_flops
from fleettune.model.prediction import encode_prediction
from fleettune.split.batcher import Batcher
from fleettune.split.hardware import choose_engine
from fleettune.split.room import Room
from fleettune.split.seat import Seat
from fleettune.split.settings import Settings
from fleettune.split.versions import Versions
from fleettune.store.context import Context, check_terms, running
from fleettune.store.errors import StoreUnavailable
from fleettune.store.labels import HALF, Label
from fleettune.store.presence import Member, Roster, announce, beat
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused, TryAgain
from fleettune.wire.serving import Handlers, Limits, serving
from fleettune.wire.tensors import max_positions, refusing_bad_tensors, update_codec

DRAIN_S = 300
SPARE_CONNECTIONS = 256
"""For devices whose leg has ended, and which have not hung up yet."""


async def run(context: Context, settings: Settings) -> None:
    coordinators = await Roster.of(context.store, "coordinator")
    engine, settings = await asyncio.to_thread(choose_engine, context, settings)
    server = SplitServer(context, settings, engine, coordinators)
    terms = await asyncio.to_thread(lambda: context.terms)
    # Until it has heard a coordinator it can judge neither its own terms nor a ticket's expiry, so it takes no leg.
    while not (agreed := [member.terms for member in coordinators.alive() if member.terms]):
        coordinators.check_rules()
        if context.stopping.is_set():
            return
        await asyncio.sleep(0.05)
    check_terms(terms, agreed[0])
    largest = encoded_size((server.max_positions, context.base.config.width), Codec.EXACT) + 1024
    limits = Limits(largest, read_s=600, connections=4 * server.room.capacity + SPARE_CONNECTIONS, idle_s=10)
    handlers: Handlers = {
        calls.OPEN: server.open,
        calls.FORWARD: server.forward,
        calls.BACKWARD: server.backward,
        calls.CLOSE: server.close,
    }
    async with (
        serving(context.listen, context.credentials, handlers, limits, server.admit),
        running(server.batcher.run(), server.tidy(), announce(context.store, server.describe)),
        running(coordinators.keep_checking_rules()),
    ):
        await context.stopping.wait()
        await server.drain()


class SplitServer:
    def __init__(self, context: Context, settings: Settings, engine: Engine, coordinators: Roster) -> None:
        self._context = context
        self._config = context.base.config
        self._coordinators = coordinators
        self.max_positions = max_positions(context.recipe.batch, context.token_limit)
        self.batcher = Batcher(engine, lambda: len(self.room.seats))
        self.room = Room(self._config, context.recipe, settings, self.max_positions)
        self._versions = Versions(context, self.batcher)
        self._flops = 0.0
        if self.room.capacity < 1:
            raise UserError(f"A budget of {settings.budget_mb} MB holds no seat for this model: raise split.budget_mb.")

    @asynccontextmanager
    async def admit(self, device: str, call: calls.Call) -> AsyncIterator[None]:
        """A tensor is read only from a device whose seat has already paid for it."""
        if call in (calls.FORWARD, calls.BACKWARD):
            self._seat_of(device)
        yield

    async def open(self, device: str, request: pb.OpenRequest) -> pb.OpenReply:
        ticket = self._context.seal.verify(request.ticket, pb.Ticket, device)
        if (ticket.server, ticket.server_boot) != (self._context.name, self._context.boot):
            raise Refused(Reason.NO_SEAT, "this ticket is for another server, or from before this one restarted")
        if (now := self._coordinators.ledger_time()) is None:
            raise TryAgain("no coordinator has been heard yet")
        if now > ticket.expires_at:
            raise Refused(Reason.EXPIRED, "this ticket has expired")
        seat = self.room.admit(ticket)

        def accept() -> Coroutine[Any, Any, pb.OpenReply]:
            if seat.begun:
                raise Refused(Reason.STALE_STAMP, "this leg has already begun")
            return self._open(seat)

        return await seat.once(pb.OpenRequest(), accept)

    async def forward(self, device: str, request: pb.ForwardRequest) -> pb.ForwardReply:
        seat = self._begun_seat_of(device)

        def accept() -> Coroutine[Any, Any, pb.ForwardReply]:
            layout = seat.check_forward(request, self._context.token_limit)
            return self._forward(seat, layout, request.hidden)

        return await seat.once(request, accept)

    async def backward(self, device: str, request: pb.BackwardRequest) -> pb.BackwardReply:
        seat = self._begun_seat_of(device)

        def accept() -> Coroutine[Any, Any, pb.BackwardReply]:
            layout = seat.check_backward(request)
            return self._backward(seat, layout, request.gradient)

        return await seat.once(request, accept)

    async def close(self, device: str, request: pb.CloseRequest) -> pb.CloseReply:
        ended = self.room.ended.get(device)
        if ended and ended.receipt and ended.leg == request.stamp.leg:
            if pb.Receipt.FromString(ended.receipt.body).steps != request.stamp.step:
                raise Refused(Reason.STALE_STAMP, "this leg closed at another step")
            return pb.CloseReply(receipt=ended.receipt)
        seat = self._begun_seat_of(device)

        def accept() -> Coroutine[Any, Any, pb.CloseReply]:
            seat.check_close(request)
            return self._close(seat)

        return await seat.once(request, accept)

    def describe(self) -> Member:
        now, room = time.monotonic(), self.room
        return self._context.member(
            seats=room.capacity,
            seated=len(room.seats),
            overdue=sum(seat.is_overdue(now) for seat in room.seats.values()),
            budget_bytes=room.budget_bytes,
            used_bytes=room.used_bytes,
            flops_per_s=self._flops / self.batcher.busy_s if self._flops else 0.0,
            busy_s=self.batcher.busy_s,
        )

    async def tidy(self) -> NoReturn:
        while True:
            await asyncio.sleep(0.5)
            self.room.tidy(time.monotonic(), self._coordinators.ledger_time() or 0.0)
            self._versions.keep_only(self.room.versions)

    async def drain(self) -> None:
        """Tells the coordinators to send nobody more, and serves those who were already on their way."""
        await beat(self._context.store, self.describe())
        give_up_at = time.monotonic() + DRAIN_S
        await asyncio.sleep(1)
        while self.room.seats and time.monotonic() < give_up_at:
            await asyncio.sleep(0.1)

    async def _open(self, seat: Seat) -> pb.OpenReply:
        ticket = seat.ticket
        try:
            start, device_layers = await self._versions.for_leg(ticket)
        except StoreUnavailable as error:
            raise TryAgain(f"the version cannot be read: {error}") from None
        exact = ticket.codec == Codec.EXACT
        seat.begin(await self.batcher.compute(self.batcher.engine.open, start, ticket.cut, ticket.rate, exact))
        return pb.OpenReply(stamp=seat.stamp, adapter=device_layers)

    async def _forward(self, seat: Seat, layout: Layout, hidden: bytes) -> pb.ForwardReply:
        started, codec = time.monotonic(), Codec(seat.ticket.codec)
        hidden_TD = await self._decode(seat, hidden, layout.positions)
        keep_graph = self.room.keep_graph(seat, layout.positions, self.batcher.engine.graph_share)
        prediction = await self.batcher.forward(seat.half, hidden_TD, layout, keep_graph)
        seat.in_flight = layout
        tensors = (await self.batcher.code(encode_prediction, prediction, codec))._asdict()
        return pb.ForwardReply(stamp=seat.stamp, **tensors, server_s=time.monotonic() - started)

    async def _backward(self, seat: Seat, layout: Layout, gradient: bytes) -> pb.BackwardReply:
        started, stamp, ticket = time.monotonic(), seat.stamp, seat.ticket
        gradient_AD = await self._decode(seat, gradient, layout.answer_positions)
        gradient_TD = await self.batcher.backward(seat.half, gradient_AD)
        seat.count_step(layout)
        answer_share = layout.answer_positions / layout.positions
        self._flops += layout.positions * server_flops(
            self._config, ticket.cut, self._context.recipe.server_rank, answer_share
        )
        gradient = await self.batcher.code(encode, gradient_TD, Codec(ticket.codec))
        return pb.BackwardReply(stamp=stamp, gradient=gradient, server_s=time.monotonic() - started)

    async def _close(self, seat: Seat) -> pb.CloseReply:
        started, ticket = time.monotonic(), seat.ticket
        half = await self.batcher.code(pack, await self.batcher.compute(seat.half.change), update_codec(ticket.codec))
        try:
            seat.receipt.server_half = await self._context.store.blobs.put(str(Label(HALF, ticket.leg)), half)
        except StoreUnavailable as error:
            raise TryAgain(f"the server half cannot be stored: {error}") from None
        receipt = self._context.seal.sign(seat.receipt)
        self.room.release(seat, "closed", receipt)
        return pb.CloseReply(receipt=receipt, server_s=time.monotonic() - started)

    async def _decode(self, seat: Seat, data: bytes, rows: int) -> Floats:
        with refusing_bad_tensors():
            return await self.batcher.code(decode, data, (rows, self._config.width), Codec(seat.ticket.codec))

    def _seat_of(self, device: str) -> Seat:
        if (seat := self.room.seats.get(device)) is None:
            raise Refused(Reason.NO_SEAT, "this device has no seat here: its leg has ended, or never began")
        return seat

    def _begun_seat_of(self, device: str) -> Seat:
        if not (seat := self._seat_of(device)).begun:
            raise Refused(Reason.STALE_STAMP, "this leg has not begun")
        return seat
