"""One leg as its split server sees it: which request is due next, the work counted, and the last reply."""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Coroutine, Hashable
from functools import partial
from typing import Any, NamedTuple, TypeVar

from google.protobuf.message import Message

from fleettune.model.batch import Layout
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused, TryAgain
from fleettune.wire.tensors import check_stamp, trains_own_layers

T = TypeVar("T")


class BatchInFlight(NamedTuple):
    """A batch that has gone forward and awaits its gradient."""

    stamp: pb.Stamp
    layout: Layout
    sent_at: float


class Slot:
    def __init__(self, ticket: pb.Ticket, group: Hashable, held_bytes: int) -> None:
        self.ticket, self.group = ticket, group
        self.held_bytes, self.pass_bytes = held_bytes, 0
        self.begun = self.is_closing = False
        self.receipt = pb.Receipt(leg=ticket.leg, device=ticket.device)
        self.turnarounds_s: deque[float] = deque([ticket.turnaround_s] * 2 if ticket.turnaround_s else (), maxlen=8)
        """From a prediction to its gradient, lately."""
        self.opened_at = self._heard_at = self._stepping_since = time.monotonic()
        self._in_flight: BatchInFlight | None = None
        self._was_late = False
        self._stored_steps, self._stored = 0, asyncio.Event()
        self._request: Message | None = None
        self._reply: asyncio.Task[Any] | None = None

    @property
    def stamp(self) -> pb.Stamp:
        return pb.Stamp(leg=self.ticket.leg, version=self.ticket.version, step=self.receipt.steps)

    @property
    def trains_own_layers(self) -> bool:
        """In the step that is due. If not, the device needs neither the loss nor the gradient at the cut."""
        return trains_own_layers(self.ticket, self.receipt.steps)

    async def once(self, request: Message, accept: Callable[[], Coroutine[Any, Any, T]]) -> T:
        """Answers a request, and a repeat of it with the same reply and no more work.

        `accept` checks the request and may refuse it; the work that it returns goes on even if the caller hangs up.
        """
        self._heard_at = time.monotonic()
        if self._reply is None or type(request) is not type(self._request) or request != self._request:
            if self.working:
                raise TryAgain("the last request is still being worked on")
            answered = partial(self._answered, self._request, self._reply)
            self._reply, self._request = asyncio.create_task(accept()), request
            self._reply.add_done_callback(answered)
        return await asyncio.shield(self._reply)

    @property
    def working(self) -> bool:
        return self._reply is not None and not self._reply.done()

    def is_overdue(self, now: float) -> bool:
        return now > self.opened_at + self.ticket.seconds + 1 + self.ticket.cycle_s

    def is_abandoned(self, now: float, is_wanted: bool) -> bool:
        """A device that is far over its time but still calls may finish, unless its slot is wanted for another."""
        silent = now > self._heard_at + self.ticket.patience_s
        return not self.working and (silent or (is_wanted and self._is_out_of_time(now)))

    def check_forward(self, request: pb.ForwardRequest, token_limit: int) -> Layout:
        ticket = self.ticket
        check_stamp(request.stamp, self.stamp)
        if self._in_flight and not self._was_late:
            raise Refused(Reason.STALE_STAMP, f"step {self.receipt.steps} has gone forward with other activations")
        if (self.receipt.steps or self._was_late) and self._is_out_of_time(time.monotonic()):
            raise Refused(Reason.OVER_TICKET, "this leg is far over its time, and may only close")
        if len(request.lengths) > min(ticket.batch, ticket.max_examples - self.receipt.examples):
            raise Refused(Reason.OVER_TICKET, "more examples than the ticket allows")
        if not request.lengths or len(request.lengths) != len(request.answers):
            raise Refused(Reason.MALFORMED, "a batch needs one length and one answer length for each example")
        layout = Layout(tuple(request.lengths), tuple(request.answers), tuple(request.shared))
        if not all(
            1 <= answer <= length < token_limit for length, answer in zip(layout.lengths, layout.answers, strict=True)
        ):
            raise Refused(Reason.MALFORMED, "an example is over the token limit, or its answer does not fit in it")
        if not layout.is_a_tree:
            raise Refused(Reason.MALFORMED, "an example shares more than its prompt, or than the one before it has")
        if sum(layout.lengths) > ticket.max_positions:
            raise Refused(Reason.OVER_TICKET, "more positions than the ticket allows")
        return layout

    def check_backward(self, request: pb.BackwardRequest) -> Layout:
        if self._in_flight is None:
            raise Refused(Reason.STALE_STAMP, f"step {self.receipt.steps} has not gone forward")
        check_stamp(request.stamp, self._in_flight.stamp)
        if not self._was_late:
            self.turnarounds_s.append(time.monotonic() - self._in_flight.sent_at)
        return self._in_flight.layout

    def check_close(self, request: pb.CloseRequest) -> None:
        check_stamp(request.stamp, self.stamp)
        if not self.receipt.steps:
            raise Refused(Reason.STEP_MISMATCH, "a leg with no step has no update")

    def begin(self) -> None:
        self.begun, self._stepping_since = True, time.monotonic()

    def await_gradient(self, layout: Layout, replica: int, replica_step: int) -> pb.Stamp:
        stamp = self.stamp
        stamp.replica, stamp.replica_step = replica, replica_step
        self._in_flight, self._was_late = BatchInFlight(stamp, layout, time.monotonic()), False
        return stamp

    def count_step(self, layout: Layout) -> None:
        self._in_flight = None
        self.receipt.steps += 1
        self.receipt.examples += len(layout.lengths)
        self.receipt.tokens += layout.tokens
        self.receipt.answer_tokens += layout.answer_positions
        self.receipt.seconds = time.monotonic() - self._stepping_since

    def count_stored(self, steps: int) -> None:
        self._stored_steps += steps
        self._stored.set()

    async def all_stored(self) -> None:
        self.is_closing = True
        while self._stored_steps < self.receipt.steps:
            self._stored.clear()
            await self._stored.wait()

    def _is_out_of_time(self, now: float) -> bool:
        return now > self.opened_at + self.ticket.seconds + 4 * self.ticket.patience_s

    def _answered(self, asked: Message | None, before: asyncio.Task[Any] | None, reply: asyncio.Task[Any]) -> None:
        """A request that fails leaves the slot as it was. After a late gradient the same activations are new again."""
        self._heard_at = time.monotonic()
        if reply is self._reply and (reply.cancelled() or (error := reply.exception())):
            self._request, self._reply = asked, before
            if not reply.cancelled() and isinstance(error, Refused) and error.reason == Reason.LATE_GRADIENT:
                self._request, self._reply, self._was_late = None, None, True
