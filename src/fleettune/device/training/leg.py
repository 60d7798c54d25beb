"""One leg as the device runs it: open a slot, step until the time or the examples run out, and get a receipt."""

import math
import time
from collections.abc import Iterable
from statistics import fmean

from fleettune.model.adapter import VERSION_CODEC, pack, unpack
from fleettune.model.arrays import Floats
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import Codec, decode, encode, encode_activations
from fleettune.model.footprint import device_flops
from fleettune.model.halves import DeviceHalf
from fleettune.model.heap import keep_freed_memory, return_freed_memory
from fleettune.model.prediction import EncodedPrediction, decode_mean_row, decode_prediction
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import Call, Reply, Request
from fleettune.wire.link import Link
from fleettune.wire.refusals import Reason, Refused, TryAgain
from fleettune.wire.tensors import check_stamp, refusing_bad_tensors, trains_own_layers, update_codec

ATTEMPTS = 3
MOST_LATE = 8
"""In one step. The server moves a late device to a slower replica, so more would mean that something else is wrong."""
STORE_PATIENCE_S = 36
"""Opening and closing wait on the store, which may be electing a leader."""


class Leg:
    """Raises `Refused` or `TryAgain` if it cannot go on. Nothing is then handed in, and no example is lost."""

    def __init__(self, link: Link, base: BaseModel, sealed_ticket: pb.Sealed) -> None:
        self._link = link
        self._base = base
        self._sealed_ticket = sealed_ticket
        self.ticket = pb.Ticket.FromString(sealed_ticket.body)
        self._codec = Codec(self.ticket.codec)
        self.losses: list[float] = []
        """Of the steps in which it trained its own layers."""
        self.step_s: list[float] = []
        self.applied: list[pb.Stamp] = []
        """The stamp on each gradient that was applied."""
        self.late = 0
        """Gradients that came after their replica's step had closed."""
        self._waiting_s: list[float] = []
        self._computing_s = self._round_trip_s = 0.0
        self._positions = self._bytes = 0

    def run(self, batches: Iterable[Batch], least_steps: int = 1) -> pb.HandInRequest:
        ends_at = time.monotonic() + self.ticket.seconds
        if self._base.config.is_small:
            keep_freed_memory()
        try:
            return self._train(self.open(), batches, least_steps, ends_at)
        finally:
            return_freed_memory()

    def _train(self, half: DeviceHalf, batches: Iterable[Batch], least_steps: int, ends_at: float) -> pb.HandInRequest:
        for batch in batches:
            try:
                self.step(half, batch)
            except Refused as refusal:
                if refusal.reason != Reason.OVER_TICKET or not self.step_s:
                    raise
                break  # its steps were far slower than was guessed, and those that it has taken still count
            if len(self.step_s) >= least_steps and time.monotonic() + fmean(self.step_s) / 2 > ends_at:
                break
        return self.close(half)

    def open(self) -> DeviceHalf:
        ticket = self.ticket
        reply = self._call(calls.OPEN, pb.OpenRequest(ticket=self._sealed_ticket), STORE_PATIENCE_S)
        check_stamp(reply.stamp, self._stamp)
        with refusing_bad_tensors():
            version = unpack(reply.adapter, self._base.config, range(ticket.cut), ticket.version_rank, VERSION_CODEC)
        return DeviceHalf(self._base, version, ticket.cut, ticket.rank, ticket.rate, self._codec == Codec.EXACT)

    def step(self, half: DeviceHalf, batch: Batch) -> None:
        started, cpu_s, stamp, layout = time.monotonic(), time.thread_time(), self._stamp, batch.layout
        trains = trains_own_layers(self.ticket, stamp.step)
        hidden, columns = encode_activations(half.forward(batch, keep_graph=trains), self._codec)
        request = pb.ForwardRequest(
            stamp=stamp,
            lengths=layout.lengths,
            answers=layout.answers,
            shared=layout.shared,
            hidden=hidden,
            columns=columns,
        )
        for attempts_left in reversed(range(MOST_LATE)):
            try:
                loss, forward, backward, size = self._exchange(half, request, layout.answer_positions, trains)
                break
            except Refused as refusal:
                if refusal.reason != Reason.LATE_GRADIENT or not attempts_left:
                    raise
                self.late += 1
                started = time.monotonic() - (time.thread_time() - cpu_s)  # its pace is that of the last attempt
        if trains:
            half.backward(self._decode(backward.gradient, layout.positions, self._base.config.width), backward.rate)
            self.losses.append(loss)

        self.applied.append(pb.Stamp.FromString(backward.stamp.SerializeToString()))  # a copy frees the tensor
        self.step_s.append(time.monotonic() - started)
        self._computing_s += (computing_s := time.thread_time() - cpu_s)
        self._waiting_s.append(self.step_s[-1] - computing_s - forward.server_s - backward.server_s)
        self._positions += layout.positions
        self._bytes += size

    def close(self, half: DeviceHalf) -> pb.HandInRequest:
        """The server answers at the end of the cycle, once it has stored this leg's steps on the server half."""
        started = time.monotonic()
        reply = self._call(calls.CLOSE, pb.CloseRequest(stamp=self._stamp), STORE_PATIENCE_S + 3 * self.ticket.cycle_s)
        self._round_trip_s = time.monotonic() - started - reply.server_s
        if reply.hang_up:
            self._link.hang_up(calls.CLOSE.role)
        factors = pack(half.change(), update_codec(self._codec))
        return pb.HandInRequest(receipt=reply.receipt, steps=len(self.step_s), factors=factors, loss=fmean(self.losses))

    def pace(self) -> dict[str, float]:
        """The fields of a `Pace`, as this leg measured them.

        The link's time is the lower quartile. A mean would count a crowded server's delays as a slow link, which would
        make the coordinator start still more legs there.
        """
        link_s = max(sorted(self._waiting_s)[len(self._waiting_s) // 4], 1e-4)
        round_trip_s = min(max(self._round_trip_s, 0.0), 0.49 * link_s)
        skips = len(self.step_s) / len(self.losses) - 1
        flops = self._positions * device_flops(self._base.config, self.ticket.cut, self.ticket.rank, skips)
        return {
            "flops_per_s": flops / max(self._computing_s, 1e-6),
            "round_trip_s": round_trip_s,
            "bytes_per_s": self._bytes / len(self.step_s) / (link_s - 2 * round_trip_s),
        }

    def _exchange(
        self, half: DeviceHalf, request: pb.ForwardRequest, answers: int, with_loss: bool
    ) -> tuple[float, pb.ForwardReply, pb.BackwardReply, int]:
        """A step's two trips. Returns the loss, both replies, and the bytes of the tensors."""
        forward = self._call(calls.FORWARD, request)
        stamp = self._stamp
        stamp.replica, stamp.replica_step = forward.stamp.replica, forward.stamp.replica_step
        check_stamp(forward.stamp, stamp)
        prediction = EncodedPrediction(forward.mean_row, forward.hidden, forward.log_sum_exp)
        with refusing_bad_tensors():
            shape = answers, self._base.config.width
            if with_loss:
                loss, gradient_AD = half.loss(decode_prediction(prediction, shape, self._codec))
            else:
                loss, gradient_AD = math.nan, half.gradient(decode_mean_row(prediction.mean_row, shape, self._codec))
        gradient = encode(gradient_AD, self._codec)
        backward = self._call(calls.BACKWARD, pb.BackwardRequest(stamp=stamp, gradient=gradient))
        check_stamp(backward.stamp, stamp)
        return loss, forward, backward, sum(map(len, (request.hidden, *prediction, gradient, backward.gradient)))

    @property
    def _stamp(self) -> pb.Stamp:
        return pb.Stamp(leg=self.ticket.leg, version=self.ticket.version, step=len(self.step_s))

    def _decode(self, data: bytes, *shape: int) -> Floats:
        with refusing_bad_tensors():
            return decode(data, shape, self._codec)

    def _call(self, call: Call[Request, Reply], request: Request, at_least_s: float = 0.0) -> Reply:
        """Repeating is safe: the server answers a repeat with the same reply."""
        timeout_s = max(self.ticket.patience_s, at_least_s) / ATTEMPTS
        for attempt in range(1, ATTEMPTS):
            try:
                return self._link.call(self.ticket.server_address, call, request, timeout_s)
            except TryAgain:
                time.sleep(0.1 * attempt)
        return self._link.call(self.ticket.server_address, call, request, timeout_s)
