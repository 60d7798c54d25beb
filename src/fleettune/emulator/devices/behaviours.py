"""Wrappers around a device's link that make it misbehave, one for each `behaviour` of `devices.csv`."""

from collections import deque
from typing import Any

from fleettune.emulator.cues import Phase
from fleettune.emulator.devices.links import Setting, Wrapper
from fleettune.model.adapter import Factors, pack, unpack
from fleettune.model.config import ModelConfig
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import BACKWARD, FORWARD, HAND_IN, OPEN, Call
from fleettune.wire.link import Link
from fleettune.wire.refusals import Refused, TryAgain
from fleettune.wire.tensors import update_codec

HUGE = 1000


class Duplicate(Wrapper):
    def call(self, address: str, call: Call, request: Any, timeout_s: float) -> Any:
        if call is not HAND_IN:
            return self.inner.call(address, call, request, timeout_s)
        first, second = (self._answer(address, request, timeout_s) for _ in range(2))
        self.setting.note("duplicate", same=repr(first) == repr(second))
        if isinstance(second, Refused):
            raise second
        return second

    def _answer(self, address: str, request: pb.HandInRequest, timeout_s: float) -> pb.HandInReply | Refused:
        try:
            return self.inner.call(address, HAND_IN, request, timeout_s)
        except Refused as refusal:
            return refusal


class Late(Wrapper):
    def call(self, address: str, call: Call, request: Any, timeout_s: float) -> Any:
        if call is HAND_IN and not self.setting.wait_for(Phase.CLOSED, 0):
            self.setting.note("late")
            self.setting.wait_for(Phase.CLOSED)
        return self.inner.call(address, call, request, timeout_s)


class Replay(Wrapper):
    """Before each tensor, resends the one of two steps ago. Repeating the very last would be an honest retry."""

    def __init__(self, inner: Link, setting: Setting) -> None:
        super().__init__(inner, setting)
        self._sent: dict[Call, deque[Any]] = {FORWARD: deque(maxlen=2), BACKWARD: deque(maxlen=2)}

    def call(self, address: str, call: Call, request: Any, timeout_s: float) -> Any:
        sent = self._sent.get(call)
        if sent is not None and (not sent or sent[-1].stamp != request.stamp):
            if len(sent) == sent.maxlen:
                self.setting.note("replay", answer=self._answer(address, call, sent[0], timeout_s))
            sent.append(call.request.FromString(request.SerializeToString()))
        return self.inner.call(address, call, request, timeout_s)

    def _answer(self, address: str, call: Call, request: Any, timeout_s: float) -> str:
        try:
            self.inner.call(address, call, request, timeout_s)
        except Refused as refusal:
            return refusal.reason
        except TryAgain:
            return "unanswered"
        return "accepted"


class Poisonous(Wrapper):
    """Spoils the factors of every update, with NaN or by making them huge."""

    def __init__(self, inner: Link, setting: Setting, config: ModelConfig) -> None:
        super().__init__(inner, setting)
        self._config = config
        self._ticket: pb.Ticket | None = None

    def call(self, address: str, call: Call, request: Any, timeout_s: float) -> Any:
        if call is OPEN:
            self._ticket = pb.Ticket.FromString(request.ticket.body)
        elif call is HAND_IN and self._ticket is not None:
            request = pb.HandInRequest.FromString(request.SerializeToString())
            request.factors = self._spoil(request.factors, self._ticket)
            self.setting.note(str(self.spec.behaviour))
        return self.inner.call(address, call, request, timeout_s)

    def _spoil(self, factors: bytes, ticket: pb.Ticket) -> bytes:
        codec, scale = update_codec(ticket.codec), HUGE if self.spec.behaviour == "huge" else float("nan")
        change = unpack(factors, self._config, range(ticket.cut), 2 * ticket.rank, codec)
        return pack({key: Factors(a * scale, b * scale) for key, (a, b) in change.items()}, codec)
