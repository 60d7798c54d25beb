"""Wrappers around a device's link that make it misbehave, one for each `behaviour` of `devices.csv`."""

from collections import deque
from typing import Any

from fleettune.lab.emulator.devices.links import Setting, Wrapper
from fleettune.lab.emulator.messages import Phase
from fleettune.lab.workloads.poisons import POISONS, spoilt
from fleettune.model.adapter import Factors, pack, unpack
from fleettune.model.codec import Codec, decode, encode, encoded_size
from fleettune.model.config import ModelConfig
from fleettune.model.recipe import update_rank
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.calls import BACKWARD, FORWARD, HAND_IN, OPEN, Call
from fleettune.wire.link import Link
from fleettune.wire.refusals import Refused, TryAgain
from fleettune.wire.tensors import update_codec

_CARRIERS: dict[str, tuple[Call, str]] = {
    "activations": (FORWARD, "hidden"),
    "gradients": (BACKWARD, "gradient"),
    "factors": (HAND_IN, "factors"),
}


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
            self.setting.stop_for()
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
            if len(sent) == sent.maxlen and sent[0].stamp != request.stamp:  # or the device was sent back to it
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
    """Spoils all of a device's activations, gradients or factors."""

    def __init__(self, inner: Link, setting: Setting, config: ModelConfig) -> None:
        super().__init__(inner, setting)
        self._config = config
        self._how, what = POISONS[str(setting.spec.behaviour)]
        self._call, self._field = _CARRIERS[what]
        self._ticket: pb.Ticket | None = None
        self._noted = False

    def call(self, address: str, call: Call, request: Any, timeout_s: float) -> Any:
        if call is OPEN:
            self._ticket, self._noted = pb.Ticket.FromString(request.ticket.body), False
        elif call is self._call and self._ticket is not None and (honest := getattr(request, self._field)):
            request = call.request.FromString(request.SerializeToString())
            spoil = self._spoil_factors if call is HAND_IN else self._spoil_rows
            setattr(request, self._field, spoil(honest, self._ticket))
            if not self._noted:
                self.setting.note(str(self.spec.behaviour))
                self._noted = True
        return self.inner.call(address, call, request, timeout_s)

    def _spoil_rows(self, data: bytes, ticket: pb.Ticket) -> bytes:
        codec, width = Codec(ticket.codec), self._config.width
        rows = decode(data, (len(data) // encoded_size((1, width), codec), width), codec)
        return encode(spoilt(rows, self._how), codec)

    def _spoil_factors(self, data: bytes, ticket: pb.Ticket) -> bytes:
        codec = update_codec(ticket.codec)
        change = unpack(data, self._config, range(ticket.cut), update_rank(ticket.rank), codec)
        return pack({key: Factors(*(spoilt(x, self._how) for x in pair)) for key, pair in change.items()}, codec)
