"""A device's retries, on a made-up clock."""

from unittest.mock import Mock

import pytest

from fleettune.device.servers import LONGEST_PAUSE_S, Servers
from fleettune.errors import UserError
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Crowded, TryAgain

ADDRESSES = ["dead", "live"]


@pytest.mark.parametrize("crowded_s", [5, 25, 300])
@pytest.mark.parametrize("call", [calls.HELLO, calls.HAND_IN])
def test_a_device_is_back_within_one_pause_of_a_crowds_end_however_long_it_lasted(monkeypatch, call, crowded_s):
    slept: list[float] = []
    monkeypatch.setattr(Servers, "rest", lambda _, seconds, failures: slept.append(seconds))

    def answer(address: str, asked: calls.Call, request: object, timeout_s: float) -> object:
        if address == "dead":
            raise TryAgain("the connection was refused")
        if asked is call and sum(slept) < crowded_s:
            raise Crowded("busy")
        return pb.HelloReply(protocol=calls.PROTOCOL) if asked is calls.HELLO else asked.reply()

    for _ in range(100):
        slept.clear()
        servers = Servers(Mock(call=answer), ADDRESSES, "device")
        servers.hello() if call is calls.HELLO else servers.hand_in(pb.HandInRequest(), ADDRESSES)
        assert crowded_s <= sum(slept) <= crowded_s + LONGEST_PAUSE_S


def test_a_device_refuses_servers_of_an_earlier_release():
    with pytest.raises(UserError, match="upgrade them first"):
        Servers(Mock(call=lambda *_: pb.HelloReply(round=1)), ADDRESSES, "device").hello()
