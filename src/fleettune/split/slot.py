"""One leg as its split server sees it: which request is due next, the work counted, and the last reply."""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable, Coroutine, Iterable
from dataclasses import dataclass, field
from functools import partial
from statistics import fmean, median_low
from typing import Any, TypeVar

from google.protobuf.message import Message

from fleettune.model.batch import MOST_SEQUENCES, Layout
from fleettune.model.codec import Codec
from fleettune.model.server_half import Pass
from fleettune.split.worker.trays import OnArrival
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.deadlines import DEADLINE_S, SLOW_DEADLINE_S
from fleettune.wire.refusals import Reason, Refused, TryAgain
from fleettune.wire.steps import CountedPass, LegProgress, Step
from fleettune.wire.tensors import check_stamp, trains_own_layers

T = TypeVar("T")

UNLISTED_S = 15.0
"""A leg ends when no step or roll call has named it for so long: it is void, or its round or its replica is gone."""
SILENT_S, CROSSING_S = 30.0, 10.0
"""How long a leg may stand still, if its tensors cross a slow link in no more than the second."""
FIRST_PASS_S = 4.0
"""How long a place in the queue is kept for a leg's first pass. A later one is served all the same."""
MOST_TRIES = 16
"""The most times in a row that steps take a leg's pass and get no gradient for it. A real device gives up sooner."""
FULL_PLAN_PASSES = 4
"""A slow leg on the full plan ends after so many passes, which take about as long as changing to the light plan."""
RETIME_S = 60.0
"""A pass that steps have kept out for so long is tried as if it were quick, since only a pass can show that a link
has recovered. The wait doubles with each try after the second."""
_IS_OVER = "the round has closed or the leg has no company, so it may only close"


@dataclass(eq=False)
class Exchange:
    """One batch on its two trips, between the device's calls and the step that takes it."""

    work: Pass
    is_repeat: bool = False
    prediction: asyncio.Future[pb.ForwardReply] = field(default_factory=asyncio.Future)
    gradient: asyncio.Future[OnArrival | None] = field(default_factory=asyncio.Future)
    """The device's gradient, which the engine decodes, or None once its step has stopped waiting."""
    result: asyncio.Future[bytes | Refused] = field(default_factory=asyncio.Future)
    """The gradient at the cut."""
    hidden: bytes = b""
    """The head's input, which goes with that, for the device to report its loss."""
    arrived_at: float = field(default_factory=time.monotonic)
    predicted_at: float | None = None
    """Set while its gradient has yet to come."""
    turnaround_s: float = 0.0
    """How long that took."""
    was_left_behind: bool = False
    """Whether it waited through a whole step that had no room for it."""
    is_slow: bool = False
    product: int = 0
    """The number of the product in which it went forward."""
    patience_s: float = 0.0
    """How long the step that has taken it waits for its gradient."""


class Slot:
    def __init__(
        self, ticket: pb.Ticket, has_idled: bool = False, turnarounds_s: Iterable[float] = (), largest_pass: int = 0
    ) -> None:
        """A pass that makes up for missed steps may have up to `largest_pass` examples."""
        self.ticket = ticket
        self._most_extra = 0 if ticket.is_private else max(largest_pass - ticket.batch, 0)
        self._missed: set[tuple[int, int]] = set()
        """The replica and the weights of each step that had no time for its pass."""
        self.has_idled = has_idled
        """Whether its device has lately had a leg here that took no step."""
        self.begun = self.is_closing = False
        self.waiting: Exchange | None = None
        """A batch that no step has taken yet."""
        self._tell_step: Callable[[Slot], None] | None = None
        """Tells the step that is open that this leg has sent a pass, or has begun to close."""
        self.opened_at = self.moved_at = time.monotonic()
        """When the leg last moved on. A repeat, or a request that is refused at once, is no movement."""
        self.looks_unlisted = 0
        """How often the pool has been tidied since a step or a roll call named it."""
        self._tries = 0
        self._listed_until = self.opened_at + UNLISTED_S
        self._listed = asyncio.Event()
        self._progress, self._latest_step = LegProgress(ticket.leg, 0, 0), (0, 0)
        self._receipts = [pb.Receipt(leg=ticket.leg, device=ticket.device)]
        """A receipt for each number of steps so far."""
        self.turnarounds_s = deque(turnarounds_s, maxlen=8)
        self._is_timed = bool(self.turnarounds_s)
        """Until it is, its one turnaround is hearsay."""
        if ticket.is_slow and not self._is_timed:
            self.turnarounds_s.append(SLOW_DEADLINE_S)
        self._in_flight: Exchange | None = None
        self._quick_s = math.inf
        self._was_late = self._has_proved_slow = self._is_over = False
        self._request: Message | None = None
        self._reply: asyncio.Task[Any] | None = None

    @property
    def steps(self) -> int:
        return len(self._receipts) - 1

    @property
    def stamp(self) -> pb.Stamp:
        return pb.Stamp(leg=self.ticket.leg, version=self.ticket.version, step=self.steps)

    @property
    def turnaround_s(self) -> float:
        """The recent time from a prediction to its gradient; 0 until known. One late gradient is forgiven, but
        not one in every few. Each weighs as much as it took, since an instant one makes no step shorter.

        One that has missed its step counts from then on, whether or not it ever comes.
        """
        recent, exchange = [*self.turnarounds_s], self._in_flight
        if exchange and exchange.predicted_at and exchange.gradient.done():
            recent.append(time.monotonic() - exchange.predicted_at)
        counted = sorted(recent)[:-1]
        return max(median_low(recent[-3:] or [0.0]), fmean(counted, counted) if any(counted) else 0.0)

    @property
    def is_slow(self) -> bool:
        """By the measure of the latest step to name it."""
        return self.turnaround_s > self._quick_s

    def _likely_s(self, step: Step) -> list[float]:
        """Its usual turnaround and its last. One that has only just missed the slow deadline may meet it again."""
        recent = [*self.turnarounds_s][-3:]
        likely_s = [self.turnaround_s, *recent[-1:]]
        if len(recent) < 2 or min(recent) <= SLOW_DEADLINE_S:
            likely_s.append(max(SLOW_DEADLINE_S, step.patience_for(0.0)))
        return likely_s

    def expected_s(self, step: Step) -> float:
        """The turnaround for which that step is to allow. 0 if it has time for none that is likely."""
        return next(filter(step.admits, self._likely_s(step)), 0.0)

    def may_be_in_time(self, step: Step) -> bool:
        """Whether the step is to take its waiting pass, as far as its turnarounds go."""
        if any(map(step.admits, self._likely_s(step))):
            return True
        return time.monotonic() - self.moved_at > RETIME_S * 2 ** max(self._tries - 2, 0)

    def note_kept_out(self, step: Step) -> None:
        self._missed.add((step.replica, step.weights))

    @property
    def extra_examples(self) -> int:
        """What its next pass may add to a usual one, to make up for the steps that had no time for it."""
        done, usual = self._receipts[-1], self.ticket.pass_examples or self.ticket.batch
        behind = usual * (self.steps + len(self._missed)) - done.examples - done.repeats
        return max(int(min(behind, usual * len(self._missed), self._most_extra)), 0)

    @property
    def receipt(self) -> pb.Receipt:
        """The receipt for the steps that are stored."""
        return self._receipts[min(self._progress.stored, self.steps)]

    @property
    def owes_gradient(self) -> bool:
        """Whether a step is waiting for it."""
        return self._in_flight is not None and not self._in_flight.gradient.done()

    @property
    def working(self) -> bool:
        return self._reply is not None and not self._reply.done()

    async def once(self, request: Message, accept: Callable[[], Coroutine[Any, Any, T]]) -> T:
        """Answers a request, and a repeat of it with the same reply and no more work.

        `accept` checks the request and may refuse it; the work that it returns goes on even if the caller hangs up.
        """
        if self._reply is None or type(request) is not type(self._request) or request != self._request:
            if self.working:
                raise TryAgain("the last request is still being worked on")
            answered = partial(self._answered, self._request, self._reply)
            self._reply, self._request = asyncio.create_task(accept()), request
            self._reply.add_done_callback(answered)
        return await asyncio.shield(self._reply)

    def check_forward(self, request: pb.ForwardRequest, token_limit: int) -> Pass:
        ticket = self.ticket
        check_stamp(request.stamp, self.stamp)
        if self._is_over:
            raise Refused(Reason.OVER_TICKET, _IS_OVER)
        if self._in_flight and not self._was_late:
            raise Refused(Reason.STALE_STAMP, f"step {self.steps} has gone forward with other activations")
        if self.steps >= FULL_PLAN_PASSES and self._has_proved_slow and ticket.codec == Codec.INT8:
            raise Refused(Reason.OVER_TICKET, "this device has proved slow: it may close, and ask for the light plan")
        if self._tries >= MOST_TRIES:
            raise Refused(Reason.OVER_TICKET, "too many steps have had no gradient from this leg: it may only close")
        done = self._receipts[-1]
        repeats_left = (ticket.epochs - 1) * done.examples - done.repeats
        left = repeats_left if request.is_repeat else ticket.max_examples - done.examples
        layout = Layout(tuple(request.lengths), tuple(request.answers), tuple(request.shared), tuple(request.branches))
        batch = ticket.batch + min(ticket.batch * len(self._missed), self._most_extra)
        if layout.examples > min(batch, left) or len(layout.lengths) > MOST_SEQUENCES * batch:
            raise Refused(Reason.OVER_TICKET, "more examples than the ticket allows")
        if not request.lengths or len(request.lengths) != len(request.answers):
            raise Refused(Reason.MALFORMED, "a batch needs one length and one answer length for each example")
        if not all(
            1 <= answer <= length < token_limit for length, answer in zip(layout.lengths, layout.answers, strict=True)
        ):
            raise Refused(Reason.MALFORMED, "an example is over the token limit, or its answer does not fit in it")
        if not layout.is_a_tree:
            raise Refused(Reason.MALFORMED, "an example shares more than its prompt, or than the one before it has")
        if max(layout.example_positions, sum(layout.lengths) / MOST_SEQUENCES) > ticket.max_positions:
            raise Refused(Reason.OVER_TICKET, "more positions than the ticket allows")
        return Pass(layout, request.hidden, request.columns, Codec(ticket.codec), trains_own_layers(ticket, self.steps))

    def check_backward(self, request: pb.BackwardRequest) -> Exchange:
        if (exchange := self._in_flight) is None:
            raise Refused(Reason.STALE_STAMP, f"step {self.steps} has not gone forward")
        check_stamp(request.stamp, exchange.prediction.result().stamp)
        return exchange

    def note_gradient(self, exchange: Exchange) -> None:
        """A sound one has come, in time or not."""
        if exchange.predicted_at:
            exchange.turnaround_s = time.monotonic() - exchange.predicted_at
            self.turnarounds_s.append(exchange.turnaround_s)
            exchange.predicted_at, self._is_timed = None, True

    async def predict(self, work: Pass, is_repeat: bool = False) -> pb.ForwardReply:
        self.waiting = Exchange(work, is_repeat)  # not a local, which a refusal's traceback would keep in a cycle
        self._in_flight, self._was_late = None, False
        self._stir()
        return await self.waiting.prediction

    async def all_stored(self) -> pb.Receipt:
        """Waits until every step that the replica took in is stored, or until no more word of the leg will come."""
        self.is_closing = True
        self._stir()
        while not (self._is_over or self.is_unlisted(time.monotonic())):
            self._listed.clear()
            await self._listed.wait()
            if self._progress.stored >= self._progress.counted:
                break
        return self.receipt

    def begin_again(self) -> bool:
        """Sends a closing leg back to its first step, unless no step will take its passes any more."""
        if self._is_over or self.is_unlisted(time.monotonic()):
            return False
        del self._receipts[1:]
        self.is_closing, self._in_flight = False, None
        return True

    def hear(self, step: Step, progress: LegProgress, tell_step: Callable[["Slot"], None]) -> bool:
        """A step has named this leg. False if it or a later one has already: an order can come twice, or late.

        A device that is new here is taken to be as slow as it was elsewhere, unless that would keep it out for long.
        """
        if self._is_over or (step.replica, step.number) <= self._latest_step:
            return False
        self._latest_step = step.replica, step.number
        if (said_s := progress.turnaround_s) and not self._is_timed:
            self.turnarounds_s.clear()
            self.turnarounds_s.append(said_s if step.admits(said_s) else min(said_s, SLOW_DEADLINE_S))
        self._progress, self._tell_step, self._quick_s = progress, tell_step, step.quick_s
        self._listed_until, self.looks_unlisted = time.monotonic() + UNLISTED_S, 0
        self._listed.set()
        return True

    def is_in(self, step: Step) -> bool:
        """Whether that is still the latest step to have named this leg. No other knows which of its passes is due."""
        return self._latest_step == (step.replica, step.number)

    def leave(self, step: Step) -> None:
        """That step has ended."""
        if self.is_in(step):
            self._tell_step = None

    def hear_roll_call(self, stored: int, is_last: bool = False) -> None:
        self._listed_until, self.looks_unlisted = time.monotonic() + UNLISTED_S, 0
        if is_last or (self.is_closing and stored >= self.steps):
            self._progress = LegProgress(self.ticket.leg, stored, stored)
            self._listed.set()
        if is_last:
            self._is_over = True
            self._refuse_waiting(Reason.OVER_TICKET, _IS_OVER)

    def take_waiting(self, turn: int = 0) -> Exchange | None:
        """Takes the pass that waits. If the replica lacks earlier ones, sends the device back to the first instead.

        `turn` is how many of its passes the step has counted since it named the leg.
        """
        exchange, self.waiting = self.waiting, None
        if exchange is None:
            return None
        counted = self._progress.counted + turn
        if counted == self.steps:
            self._tries += 1
            return exchange
        if counted > self.steps:
            exchange.prediction.set_exception(Refused(Reason.LEG_VOID, "the replica has steps that this leg gave up"))
        else:
            del self._receipts[counted + 1 :]
            exchange.prediction.set_result(pb.ForwardReply(stamp=self.stamp))
        return None

    def put_back(self, exchange: Exchange) -> None:
        """The step that took it was given up before it had gone forward."""
        self.waiting = exchange
        if self.is_unlisted(time.monotonic()):
            self.end()

    def await_gradient(self, exchange: Exchange, reply: pb.ForwardReply) -> None:
        self._in_flight, exchange.predicted_at = exchange, time.monotonic()
        exchange.prediction.set_result(reply)

    def count_step(self, exchange: Exchange, turn: int = 0) -> CountedPass:
        """A later epoch's pass is a step, and adds no examples or tokens."""
        layout, leg = exchange.work.layout, self.ticket.leg
        if exchange.is_repeat:
            counted = CountedPass(leg, 0, repeats=layout.examples)
        else:
            counted = CountedPass(leg, layout.examples, layout.tokens, layout.answer_positions)
        counted.turn = turn
        self._has_proved_slow = self.turnaround_s > max(self._quick_s, 2 * DEADLINE_S)
        receipt = pb.Receipt()
        receipt.CopyFrom(self._receipts[-1])
        receipt.steps += 1
        receipt.examples += counted.examples
        receipt.tokens += counted.tokens
        receipt.answer_tokens += counted.answer_tokens
        receipt.repeats += counted.repeats
        receipt.seconds = time.monotonic() - self.opened_at
        self._receipts.append(receipt)
        self._in_flight, self._tries = None, 0
        return counted

    def urgency(self, now: float) -> float:
        """How long its pass has waited. That counts for more if its device has more to get through than others."""
        return (now - self.waiting.arrived_at) * (self.ticket.haste or 1.0) if self.waiting else 0.0

    def is_queued(self, now: float) -> bool:
        """Its first pass is waiting or may soon come, or a later one has found no room in a step.

        A slow leg's passes wait for their steps however idle the server is, so they do not count. Nor does a
        rehearsal's, which waits for the very legs that it would keep out.
        """
        if self.ticket.is_rehearsal:
            return False
        is_first = not (self.steps or self._tries)
        if self.waiting:
            return (is_first or self.waiting.was_left_behind) and not self.is_slow
        return is_first and now < self.opened_at + FIRST_PASS_S and not (self.has_idled or self.is_slow)

    def is_idle(self, now: float) -> bool:
        """It has sent no pass and is not waited for, so it says nothing of how many legs the server can use."""
        return not (self.steps or self._tries or self.waiting or self.is_queued(now))

    def is_unlisted(self, now: float) -> bool:
        return now > self._listed_until

    def is_abandoned(self, now: float, is_wanted: bool, crossing_s: float) -> bool:
        """A leg that stands still costs only memory, so it keeps its slot until that is wanted for another.

        Between two requests, one tensor comes down and another goes up. Each may take `crossing_s`.
        """
        patience_s = SILENT_S * max(1.0, crossing_s / CROSSING_S)
        return self.is_unlisted(now) or (is_wanted and not self.working and now > self.moved_at + patience_s)

    def end(self) -> None:
        """Answers the calls that are waiting for a step. No step waits for its gradient any more."""
        if self._in_flight and not self._in_flight.gradient.done():
            self._in_flight.gradient.set_result(None)
        self._refuse_waiting(Reason.NO_SLOT, "this leg has ended")
        self._listed_until = 0.0
        self._listed.set()

    def _stir(self) -> None:
        if self._tell_step:
            self._tell_step(self)

    def _refuse_waiting(self, reason: Reason, why: str) -> None:
        if exchange := self.waiting:
            exchange.prediction.set_exception(Refused(reason, why))
        self.waiting = None

    def _answered(self, asked: Message | None, before: asyncio.Task[Any] | None, reply: asyncio.Task[Any]) -> None:
        """A request that fails leaves the slot as it was. After a late gradient the same activations are new again."""
        error = asyncio.CancelledError() if reply.cancelled() else reply.exception()
        is_late = isinstance(error, Refused) and error.reason == Reason.LATE_GRADIENT
        if error is None or (is_late and not self._was_late):
            self.moved_at = time.monotonic()
        if error and reply is self._reply:
            self._request, self._reply = (None, None) if is_late else (asked, before)
            self._was_late |= is_late
