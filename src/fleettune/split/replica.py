"""One working copy of a cluster's server half, stepped on the summed gradients of many legs.

Its weights are fixed for the length of a step. A step takes forward passes until the first gradient comes back, and
closes when all the gradients are in, or at a deadline. Promise 3 is kept here: a later gradient is refused.
"""

import asyncio
import secrets
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any, NoReturn

from fleettune.ledger.records import LegSteps
from fleettune.model.adapter import Adapter
from fleettune.model.arrays import Floats
from fleettune.model.batch import Layout
from fleettune.model.codec import BadTensor, Codec, decode_activations, encode
from fleettune.model.prediction import EncodedPrediction, encode_prediction
from fleettune.model.server_half import Activations, ServerHalf
from fleettune.split.compute_thread import ComputeThread
from fleettune.split.pool import SlotPool
from fleettune.split.slot import Slot
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Reason, Refused


@dataclass(eq=False)
class Pass:
    """One leg's batch on its way through a step."""

    slot: Slot
    layout: Layout
    step: int = 0
    deadline: float = 0.0
    activations: Activations | None = None
    reply: asyncio.Future[Any] = field(init=False)


@dataclass
class ReplicaChange:
    """What a replica has learnt since it last gave up a change, and from whom."""

    factors: Adapter
    legs: dict[Slot, LegSteps]


class Replica:
    def __init__(
        self, half: ServerHalf, worker: ComputeThread, pool: SlotPool, rate: Callable[[], float], shortest_step_s: float
    ) -> None:
        self.id = secrets.randbits(63) + 1
        self.step = 0
        self.unstored: dict[Slot, LegSteps] = {}
        """The steps that have closed since the last change was taken."""
        self.stored_at = 0.0
        self.has_skipped_a_version = False
        self._half, self._worker, self._pool, self._rate = half, worker, pool, rate
        self._shortest_step_s, self._began_at = shortest_step_s, 0.0
        self._waiting: deque[tuple[Pass, pb.ForwardRequest, float]] = deque()
        self._awaited: dict[Slot, Pass] = {}
        self._returned: deque[tuple[Pass, Floats]] = deque()
        self._summed: list[Pass] = []
        self._in_hand = False
        self._next_version: Callable[[], Adapter] | None = None
        self._stirred = asyncio.Event()
        self._weights = asyncio.Lock()

    async def forward(
        self, slot: Slot, layout: Layout, request: pb.ForwardRequest, patience_s: float
    ) -> tuple[int, EncodedPrediction]:
        """Waits for a step that is open, and returns its number too. The gradient is due within `patience_s`."""
        self._waiting.append((this := Pass(slot, layout), request, patience_s))
        prediction = await self._reply_to(this)
        return this.step, prediction

    async def backward(self, slot: Slot, step: int, gradient_AD: Floats) -> bytes:
        if step != self.step or slot not in self._awaited:
            raise Refused(Reason.LATE_GRADIENT, f"step {step} of the replica has closed: send the activations again")
        self._returned.append((this := self._awaited.pop(slot), gradient_AD))
        return await self._reply_to(this)

    def stop_waiting_for(self, slot: Slot) -> None:
        if self._awaited.pop(slot, None):
            self._stirred.set()

    def adopt(self, version: Callable[[], Adapter]) -> None:
        """Switches to a newer version as soon as no step is in progress."""
        self._next_version = version
        self._stirred.set()

    async def take_change(self) -> ReplicaChange:
        async with self._weights:
            legs, self.unstored, self._next_version = self.unstored, {}, None
            return ReplicaChange(await self._worker.compute(self._half.take_change), legs)

    @property
    def unstored_examples(self) -> int:
        return sum(leg.examples for leg in self.unstored.values())

    @property
    def is_idle(self) -> bool:
        return not (self._in_hand or self._waiting or self._awaited or self._returned or self._summed or self.unstored)

    async def run(self) -> NoReturn:
        while True:
            self._stirred.clear()
            has_begun = bool(self._awaited or self._returned or self._summed)
            if self._next_version and not has_begun:
                await self._adopt()
            elif self._waiting and not self._summed and (self._pool.has_room_for_a_pass or not has_begun):
                if not has_begun:
                    await self._begin_step()
                await self._forward(*self._waiting.popleft())
            elif self._returned:
                await self._backward(*self._returned.popleft())
            elif (left_s := self._until_close_s()) is not None and left_s <= 0:
                await self._close_step()
            else:
                with suppress(TimeoutError):
                    async with asyncio.timeout(left_s):
                        await self._stirred.wait()

    async def _begin_step(self) -> None:
        if (early_s := self._began_at + self._shortest_step_s - time.monotonic()) > 0:
            await asyncio.sleep(early_s)
        self._began_at = time.monotonic()

    def _until_close_s(self) -> float | None:
        """How long until the open step must close. It has no deadline while no other leg is waiting."""
        if not self._summed and not (self._waiting and self._awaited):
            return None
        return max((each.deadline for each in self._awaited.values()), default=0.0) - time.monotonic()

    def _reply_to(self, this: Pass) -> asyncio.Future[Any]:
        this.reply = asyncio.get_running_loop().create_future()
        self._stirred.set()
        return this.reply

    async def _forward(self, this: Pass, request: pb.ForwardRequest, patience_s: float) -> None:
        slot, layout, codec = this.slot, this.layout, Codec(this.slot.ticket.codec)
        keep_graph = self._pool.reserve_pass(slot, layout.positions)

        def work() -> EncodedPrediction:
            hidden_TD = decode_activations(request.hidden, request.columns, (layout.positions, self._half.width), codec)
            prediction, this.activations = self._half.forward(hidden_TD, layout, slot.ticket.cut, keep_graph)
            return encode_prediction(prediction, codec, with_loss=slot.trains_own_layers)

        if await self._answer(this, work):
            this.step, this.deadline = self.step, time.monotonic() + patience_s
            self._awaited[slot] = this

    async def _backward(self, this: Pass, gradient_AD: Floats) -> None:
        activations, this.activations = this.activations, None
        assert activations is not None

        def work() -> bytes:
            gradient_TD = self._half.backward(activations, gradient_AD)
            return encode(gradient_TD, Codec(this.slot.ticket.codec)) if this.slot.trains_own_layers else b""

        if await self._answer(this, work):
            self._summed.append(this)
        this.slot.pass_bytes = 0

    async def _answer(self, this: Pass, work: Callable[[], object]) -> bool:
        self._in_hand = True
        try:
            this.reply.set_result(await self._worker.compute(work))
        except BadTensor as error:
            this.reply.set_exception(error)
            this.slot.pass_bytes = 0
            return False
        finally:
            self._in_hand = False
        return True

    async def _close_step(self) -> None:
        for slot in self._awaited:
            slot.pass_bytes = 0
        self._awaited.clear()
        closed, self.step = self.step, self.step + 1
        if not self._summed:
            return
        async with self._weights:
            await self._worker.compute(self._half.step, self._rate())
            for each in self._summed:
                ticket = each.slot.ticket
                so_far = self.unstored.get(each.slot) or LegSteps(ticket.leg, ticket.device, 0, ())
                examples = so_far.examples + len(each.layout.lengths)
                self.unstored[each.slot] = LegSteps(ticket.leg, ticket.device, examples, (*so_far.steps, closed))
            self._summed.clear()

    async def _adopt(self) -> None:
        async with self._weights:
            if version := self._next_version:
                self._next_version = None
                await self._worker.compute(lambda: self._half.adopt(version()))
