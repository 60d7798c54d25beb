"""A reply that is cut short or garbled is no answer, and crashes no device."""

from unittest.mock import MagicMock

import pytest

from fleettune.wire import calls, connection, frames, link
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.frames import frame
from fleettune.wire.refusals import TryAgain
from tests.support.light import framed

REPLY = pb.HelloReply(round=7, open=True)
BODY = framed(REPLY.SerializeToString())


@pytest.fixture
def answered_with(monkeypatch):
    def call(body: bytes, status: int = 0, details: str = "") -> pb.HelloReply:
        trailers = frames.literal_headers({"grpc-status": str(status), "grpc-message": details})
        sent = frame(frames.DATA, 0, 1, body) + frame(
            frames.HEADERS, frames.END_HEADERS | frames.END_STREAM, 1, trailers
        )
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
