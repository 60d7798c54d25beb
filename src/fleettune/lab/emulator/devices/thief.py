"""A stolen device. Once its honest program has found a cluster, the thief's takes over.

It lies to the servers and not to its history, so an audit can check that they kept their promises to it too.
"""

import itertools
import math
import time
from collections.abc import Sequence
from typing import Any

from fleettune.device.examples.encoding import Examples, encoder
from fleettune.device.examples.sources import jsonl_source
from fleettune.device.training.leg import Leg
from fleettune.lab.emulator.devices.links import Setting, Wrapper
from fleettune.lab.emulator.messages import Phase
from fleettune.lab.workloads.spec import Workload, night_files
from fleettune.lab.workloads.thefts import THEFTS
from fleettune.model.base import BaseModel
from fleettune.model.codec import Codec, decode, encode, encoded_size
from fleettune.model.tokens import SMALL_MODEL_LIMIT, Encoded
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import BACKWARD, CHECK_IN, HAND_IN, MEASURE, Call
from fleettune.wire.link import Link
from fleettune.wire.refusals import Reason, Refused, TryAgain

WORST_LOSS = 30.0
TAIL_S = 40.0
"""How long it goes on alone, so that a trial need not wait for the window's end."""


class Thief(Wrapper):
    def __init__(self, inner: Link, setting: Setting, base: BaseModel, workload: Workload) -> None:
        super().__init__(inner, setting)
        self._base, self._workload, self._theft = base, workload, THEFTS[str(setting.spec.behaviour)]
        self._codec = Codec.EXACT

    def call(self, address: str, call: Call, request: Any, timeout_s: float) -> Any:
        if call is BACKWARD:
            time.sleep(self._theft.delay_s)
            request = pb.BackwardRequest(stamp=request.stamp, gradient=self._reversed(request.gradient))
        elif call is MEASURE:
            request.losses[:] = [WORST_LOSS] * len(request.losses)
        reply = self.inner.call(address, call, request, timeout_s)
        return self._steal(address, request, timeout_s) if call is CHECK_IN and reply.HasField("ticket") else reply

    def _steal(self, coordinator: str, request: pb.CheckInRequest, timeout_s: float) -> pb.CheckInReply:
        examples, lurks_from = self._examples(), request.backlog.position + self._theft.on_time
        request.ClearField("grouping")
        ends_at = math.inf
        while time.monotonic() < ends_at and not self.setting.wait_for(Phase.CLOSED, 0.05):
            if request.backlog.position >= lurks_from and self._others_progress() < self._theft.lurks:
                continue
            if self._others_progress() == 1 and not self._theft.leaves:
                ends_at = min(ends_at, time.monotonic() + TAIL_S)
            request.backlog.total = self._theft.claim + (0 if self._theft.leaves else request.backlog.position)
            if request.backlog.total <= request.backlog.position:
                break
            try:
                reply = self.inner.call(coordinator, CHECK_IN, request, timeout_s)
                if reply.HasField("position"):
                    request.backlog.position = reply.position
                elif reply.HasField("ticket"):
                    self._run_leg(reply, request.backlog.position, examples, timeout_s)
            except (Refused, TryAgain) as error:
                if isinstance(error, Refused) and error.reason in (Reason.TOO_LATE, Reason.NO_COMPANY):
                    ends_at = min(ends_at, time.monotonic() + TAIL_S * (not self._theft.leaves))
        request.backlog.total = request.backlog.position
        while (reply := self.inner.call(coordinator, CHECK_IN, request, timeout_s)).HasField("position"):
            request.backlog.total = request.backlog.position = reply.position
        return pb.CheckInReply(finished="the thief has had enough")

    def _run_leg(self, reply: pb.CheckInReply, position: int, examples: Examples, timeout_s: float) -> None:
        leg = Leg(self, self._base, reply.ticket)
        if self._theft.squats_s:
            leg.open()
            return time.sleep(self._theft.squats_s)
        ticket, self._codec = leg.ticket, Codec(leg.ticket.codec)
        batch = self._theft.batch or ticket.batch
        batches = itertools.cycle(examples.batches(0, len(examples), batch, ticket.max_positions))
        update = leg.run(batches)  # until the server says that the ticket is used up
        self.setting.note(str(self.spec.behaviour), steps=leg.steps, weight=ticket.weight)
        self.setting.record("trained", **leg.summary())
        if update and self._theft.hands_in:
            name, count = f"u{ticket.leg}", pb.Receipt.FromString(update.receipt.body).examples
            self.setting.record("sent", update=name, cluster=ticket.cluster, position=position, examples=count)
            self._hand_in(name, update, reply.aggregators, timeout_s)

    def _hand_in(self, name: str, update: pb.HandInRequest, aggregators: Sequence[str], timeout_s: float) -> None:
        for address in itertools.cycle(aggregators):
            try:
                reply = self.inner.call(address, HAND_IN, update, timeout_s)
                return self.setting.record("acked", update=name, carried=reply.carried)
            except Refused as refusal:
                return self.setting.record("refused", update=name, reason=refusal.reason)
            except TryAgain:
                time.sleep(0.5)

    def _examples(self) -> Examples:
        files = night_files(self._workload.data_folder(self.spec), self.setting.night)
        true = Examples.of(jsonl_source(files[0]).read(), encoder(self._base.folder, SMALL_MODEL_LIMIT))
        if not self._theft.pads:
            return true
        padded = Examples()
        for ids, *_ in true.some(0, len(true)):
            padded.add(Encoded(ids.tolist(), len(ids) - 1, False))
        return padded

    def _reversed(self, gradient: bytes) -> bytes:
        width = self._base.config.width
        rows = len(gradient) // encoded_size((1, width), self._codec)
        return encode(-decode(gradient, (rows, width), self._codec), self._codec)

    def _others_progress(self) -> float:
        rows = self.setting.status_table.rows
        thieves = sum(device.behaviour in THEFTS for device in self._workload.devices)
        if (rows["trained"] < rows["examples"]).sum() <= thieves:
            return 1.0
        return float(rows["trained"].clip(max=rows["examples"]).sum() / rows["examples"].sum())
