"""A reply that is cut short or garbled is no answer, and crashes no device."""

import random
from contextlib import suppress
from unittest.mock import MagicMock

import pytest
from hpack import Encoder
from hyperframe.frame import DataFrame, GoAwayFrame, HeadersFrame

from fleettune.wire import calls, connection, link
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import TryAgain
from tests.support.light import framed

REPLY = pb.HelloReply(round=7, open=True)
BODY = framed(REPLY.SerializeToString())


@pytest.fixture
def answered_with(monkeypatch):
    def call(body: bytes, status: int = 0, details: str = "", before: bytes = b"") -> pb.HelloReply:
        headers, trailers = map(
            Encoder().encode, [{":status": "200"}, {"grpc-status": str(status), "grpc-message": details}]
        )
        reply = HeadersFrame(1, headers, flags=["END_HEADERS"]), DataFrame(1, body)
        end = HeadersFrame(1, trailers, flags=["END_HEADERS", "END_STREAM"])
        sent = before + b"".join(each.serialize() for each in (*reply, end))
        tls = MagicMock(**{"wrap_socket.return_value": MagicMock(send=len, recv=MagicMock(side_effect=[sent, b""]))})
        monkeypatch.setattr(link, "_tls_context", lambda _: tls)
        return link.GrpcLink(MagicMock()).call("server:1", calls.HELLO, pb.HelloRequest(), 600)

    monkeypatch.setattr(connection, "dial", MagicMock())
    monkeypatch.setattr(connection, "SocketMeter", lambda _: MagicMock(on_link=lambda: (0, 0)))
    return call


def test_only_one_whole_message_is_a_reply(answered_with):
    assert answered_with(BODY) == REPLY
    for body in *(BODY[:length] for length in range(len(BODY))), BODY + BODY[5:], b"\1" + BODY[1:]:
        with pytest.raises(TryAgain):
            answered_with(body)


@pytest.mark.parametrize("details", ["", "no_such_reason: why"])
def test_a_refusal_with_no_known_reason_is_no_answer(answered_with, details):
    with pytest.raises(TryAgain):
        answered_with(b"", 9, details)


def test_a_goaway_ends_only_a_call_that_the_server_will_not_answer(answered_with):
    assert answered_with(BODY, before=GoAwayFrame(last_stream_id=1).serialize()) == REPLY
    for goaway in GoAwayFrame(last_stream_id=0), GoAwayFrame(last_stream_id=1, error_code=2):
        with pytest.raises(TryAgain, match="hung up"):
            answered_with(BODY, before=goaway.serialize())


def test_no_garbled_frame_crashes_a_device_or_changes_the_reply(answered_with):
    dice = random.Random(0)
    for _ in range(400):
        payload = dice.randbytes(dice.choice([0, 1, 4, 5, 6, 8, 12]))
        head = bytes([0, 0, len(payload), dice.randrange(11), dice.randrange(64), 0, 0, 0, dice.randrange(4)])
        with suppress(TryAgain):
            assert answered_with(BODY, before=head + payload) == REPLY
