"""One leg as the device runs it: open a slot, step until the examples or the round run out, and get a receipt."""

import time
from collections.abc import Callable, Iterator
from itertools import groupby
from statistics import fmean

import numpy as np

from fleettune.device.examples.erasing import Erased
from fleettune.device.limits import opening_bytes, step_bytes
from fleettune.device.training.fitting import PassFitter
from fleettune.model.adapter import VERSION_CODEC, pack, unpack, widened
from fleettune.model.arrays import Floats
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import Codec, decode, encode, encode_activations
from fleettune.model.halves import DeviceHalf
from fleettune.model.heap import keep_freed_memory, return_freed_memory
from fleettune.model.prediction import decode_hidden, decode_summary
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import Call, Reply, Request
from fleettune.wire.link import Link
from fleettune.wire.refusals import Lost, Reason, Refused, TryAgain, Unresponsive
from fleettune.wire.tensors import check_stamp, refusing_bad_tensors, trains_own_layers, update_codec

MOST_LATE = 8
"""The most late gradients in one step. A late device is waited for longer, so more means another fault."""
TIMEOUT_S = 3600.0
"""The longest wait for a server that shows signs of life. The link gives up on any other within seconds, and a
server that is getting nowhere says so itself."""
RETRY_S = 5.0
"""A call that has failed is repeated for this long. A server's silence counts towards that."""

BeforeTry = Callable[[Batch], None]
"""Called whenever a batch is about to be sent. It raises `Refused` to end the leg."""
Recount = Callable[[pb.RecountRequest, float], pb.Sealed | None]
"""Finds a receipt for a leg that could not close, given the steps that it has had and the time of its last step."""


class Leg:
    def __init__(
        self,
        link: Link,
        base: BaseModel,
        sealed_ticket: pb.Sealed,
        before_retry: Callable[[int], None] = lambda _: None,
        fitter: PassFitter | None = None,
    ) -> None:
        """`before_retry` is given the most bytes that another try may take. It raises `Refused` to end the leg.

        `fitter` is told each pass's turnaround.
        """
        self._fitter = fitter or PassFitter()
        self._link, self._before_retry = link, before_retry
        self._base = base
        self._sealed_ticket = sealed_ticket
        self.ticket = pb.Ticket.FromString(sealed_ticket.body)
        self._codec = Codec(self.ticket.codec)
        self.steps = 0
        """Those that the replica has taken in, as far as the device knows."""
        self.applied: list[pb.Stamp] = []
        """The stamp on each gradient that was applied. A step that the replica lost is there twice."""
        self.step_s: list[float] = []
        self.late = 0
        """Gradients that came after their replica's step had closed."""
        self.failure: Refused | TryAgain | None = None
        """Why it ended early."""
        self._taken: list[Batch] = []
        """The batches that it has drawn, since the replica may lose their steps."""
        self._losses: dict[int, float] = {}
        self._receipt: pb.Sealed | None = None
        self._counted, self._stepped_at = 0, 0.0
        self._beyond_receipt: dict[int, bytes] = {}
        """What each step that the receipt does not count has added to the device's own layers' gradient."""

    def summary(self) -> dict[str, object]:
        """Its steps, for the device's history."""
        runs = []
        for (number, version, _), group in groupby(
            enumerate(self.applied), lambda at: (at[1].leg, at[1].version, at[1].step - at[0])
        ):
            steps = [stamp.step for _, stamp in group]
            runs.append([number, version, steps[0], len(steps)])
        return {
            "leg": self.ticket.leg,
            "version": self.ticket.version,
            "steps": len(self.applied),
            "seconds": round(sum(self.step_s), 3),
            "applied": runs,
            "replica_steps": [[stamp.replica, stamp.replica_step] for stamp in self.applied],
            "late": self.late,
            "step_ms": [round(1000 * seconds) for seconds in self.step_s],
        }

    def run(
        self, batches: Iterator[Batch], before_try: BeforeTry = lambda _: None, recount: Recount = lambda *_: None
    ) -> pb.HandInRequest | None:
        """The update, if any step is stored. Examples that its receipt does not count are left for a later leg.

        A rehearsal has none.
        """
        half = None
        if self._base.config.is_small:
            keep_freed_memory()
        try:
            self._train(half := self.open(), batches, before_try)
            while not self.close():
                self._train(half, iter(()), before_try)
        except (Refused, TryAgain) as failure:
            self.failure = failure.with_traceback(None)
        if self.ticket.is_rehearsal:
            half = None
        elif self.failure:
            self._recount(recount)
        update = self.update(half) if half and self._receipt else None
        del half
        return_freed_memory()
        return update

    def open(self) -> DeviceHalf:
        self._ends_at = time.monotonic() + self.ticket.seconds
        request = pb.OpenRequest(ticket=self._sealed_ticket)
        reply = self._call(calls.OPEN, request, opening_bytes(self._base.config, self.ticket))
        check_stamp(reply.stamp, self._stamp)
        ticket = self.ticket
        with refusing_bad_tensors():
            version = unpack(reply.adapter, self._base.config, range(ticket.cut), ticket.version_rank, VERSION_CODEC)
        version = widened(version, self._base.config, ticket.rank)  # it may be from before the rank was raised
        return DeviceHalf(self._base, version, ticket.cut, ticket.rank, self._codec == Codec.EXACT, seed=ticket.leg)

    def step(self, half: DeviceHalf, batch: Batch, before_try: BeforeTry = lambda _: None) -> None:
        """Adds one to `steps`, or sets it back to the first step that the replica lacks."""
        started, layout, trains = time.monotonic(), batch.layout, trains_own_layers(self.ticket, self.steps)
        hidden, columns = encode_activations(half.forward(batch, keep_graph=trains), self._codec)
        request = pb.ForwardRequest(
            stamp=self._stamp,
            lengths=layout.lengths,
            answers=layout.answers,
            shared=layout.shared,
            branches=layout.branches,
            hidden=hidden,
            columns=columns,
            is_repeat=batch.is_repeat,
        )

        def attempt() -> None:
            before_try(batch)
            self._exchange(half, request, batch, trains)

        self._until_in_time(attempt)
        self.step_s.append(time.monotonic() - started)

    def close(self) -> bool:
        """The server answers once the leg's steps are in a published version.

        Returns False, with `steps` set back, if the replica has lost them all and they are to be taken again.
        """
        reply = self._call(calls.CLOSE, pb.CloseRequest(stamp=self._stamp))
        if reply.HasField("stamp"):
            self.steps = 0
            return False
        self._keep_receipt(reply.receipt)
        return True

    def update(self, half: DeviceHalf) -> pb.HandInRequest:
        """Of the steps that its receipt counts. The others will be trained again."""
        while self._beyond_receipt:
            step, added = self._beyond_receipt.popitem()
            half.take_back(added, update_codec(self._codec))
            del self._losses[step]
        factors = pack(half.change(), update_codec(self._codec))
        return pb.HandInRequest(receipt=self._receipt, factors=factors, loss=fmean(self._losses.values()))

    def _train(self, half: DeviceHalf, batches: Iterator[Batch], before_try: BeforeTry) -> None:
        taken = self._taken
        while not self.steps or time.monotonic() + fmean(self.step_s) < self._ends_at:
            if self.steps == len(taken):
                if (batch := next(batches, None)) is None:
                    break
                taken.append(batch)
            try:
                self.step(half, taken[self.steps], before_try)
            except Erased:
                break
            except Refused as refusal:
                if refusal.reason != Reason.OVER_TICKET or not self.steps:
                    raise
                break  # the server is stopping, or the round has closed

    def _until_in_time(self, attempt: Callable[[], None]) -> None:
        """Takes a pass again whenever its gradient has come late."""
        for attempts_left in reversed(range(MOST_LATE)):
            try:
                return attempt()
            except Refused as refusal:
                if refusal.reason != Reason.LATE_GRADIENT or not attempts_left:
                    raise
                self.late += 1
                self._fitter.forget()

    def _exchange(self, half: DeviceHalf, request: pb.ForwardRequest, batch: Batch, trains: bool) -> None:
        """A step's two trips."""
        size = step_bytes(self._base.config, self.ticket, batch.layout, tries=1)
        forward, stamp, width = self._call(calls.FORWARD, request, size), self._stamp, self._base.config.width
        if not forward.prediction and forward.stamp.leg == stamp.leg and forward.stamp.step < stamp.step:
            self.steps = forward.stamp.step
            return
        stamp.replica, stamp.replica_step = forward.stamp.replica, forward.stamp.replica_step
        check_stamp(forward.stamp, stamp)
        form = self._base.config, batch.layout.answer_positions, self._codec
        with refusing_bad_tensors():
            summary = decode_summary(forward.prediction, *form)
            hidden_AD = decode_hidden(forward.hidden, *form) if self._base.config.logit_cap else None
        gradient_AD = half.gradient(summary, hidden_AD)
        backward = self._call(
            calls.BACKWARD, pb.BackwardRequest(stamp=stamp, gradient=encode(gradient_AD, self._codec)), size
        )
        check_stamp(backward.stamp, stamp)
        if trains and self.steps not in self._losses:  # a step that is taken again is in the device's sum already
            with refusing_bad_tensors():
                loss = half.loss(summary, decode_hidden(forward.hidden or backward.hidden, *form))
            gradient_TD = self._decode(backward.gradient, batch.layout.positions, width)
            added = half.backward(np.zeros_like(gradient_TD) if self.ticket.is_private else gradient_TD)
            self._beyond_receipt[self.steps] = encode(added[None], update_codec(self._codec))
            self._losses[self.steps] = loss
        self._count_pass(batch, backward)

    def _count_pass(self, batch: Batch, backward: pb.BackwardReply) -> None:
        self._fitter.note(batch.layout, backward.turnaround_s, backward.deadline_s)
        self._fitter.extra_examples = backward.extra_examples
        if backward.HasField("receipt"):
            self._keep_receipt(backward.receipt)
        self.applied.append(pb.Stamp.FromString(backward.stamp.SerializeToString()))
        self.steps, self._stepped_at = self.steps + 1, time.monotonic()

    def _recount(self, recount: Recount) -> None:
        if self._counted < self.steps and (receipt := recount(pb.RecountRequest(stamp=self._stamp), self._stepped_at)):
            self._keep_receipt(receipt)

    def _keep_receipt(self, sealed: pb.Sealed) -> None:
        if (counted := pb.Receipt.FromString(sealed.body).steps) < self._counted:  # from a ledger that is behind
            return
        self._counted = counted
        self._receipt = pb.Sealed.FromString(sealed.SerializeToString())  # a copy frees the reply's tensor
        self._beyond_receipt = {step: added for step, added in self._beyond_receipt.items() if step >= counted}

    @property
    def _stamp(self) -> pb.Stamp:
        return pb.Stamp(leg=self.ticket.leg, version=self.ticket.version, step=self.steps)

    def _decode(self, data: bytes, *shape: int) -> Floats:
        with refusing_bad_tensors():
            return decode(data, shape, self._codec)

    def _call(self, call: Call[Request, Reply], request: Request, size: int = 0) -> Reply:
        """Repeating is safe: the server answers a repeat with the same reply."""
        started, failed_at, pause_s = time.monotonic(), None, 0.05
        while True:
            try:
                return self._link.call(self.ticket.server_address, call, request, TIMEOUT_S)
            except Lost:
                raise
            except TryAgain as failure:
                failed_at = failed_at or (started if isinstance(failure, Unresponsive) else time.monotonic())
                if time.monotonic() + (pause_s := 2 * pause_s) > failed_at + RETRY_S:
                    raise
                self._before_retry(size)
                time.sleep(pause_s)
