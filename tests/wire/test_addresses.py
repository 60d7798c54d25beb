"""A device finds the one address of a name that leads to a server."""

import socket
import threading
from contextlib import suppress

import pytest

from fleettune.wire import addresses, calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.identity import Authority
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import TryAgain


def test_a_proxy_that_closes_each_connection_does_not_stay_ahead_of_one_that_once_timed_out(tmp_path, monkeypatch):
    proxies, dialled = ["127.0.0.1", "127.0.0.2"], []
    monkeypatch.setattr(addresses, "has_a_proxy", lambda: False)
    monkeypatch.setattr(addresses, "_timed_out_at", {})
    monkeypatch.setattr(socket, "getaddrinfo", lambda *_, **__: [(0, 0, 0, "", (each, 0)) for each in proxies])

    def accept_and_close(listener: socket.socket) -> None:
        with suppress(OSError):
            while True:
                with listener.accept()[0] as line:
                    dialled.append(line.getsockname()[0])

    link = GrpcLink(Authority.create(tmp_path).issue("device", "van"))
    with (
        socket.create_server((proxies[0], 0)) as first,
        socket.create_server((proxies[1], port := first.getsockname()[1])) as second,
    ):
        for listener in first, second:
            threading.Thread(target=accept_and_close, args=[listener], daemon=True).start()
        addresses.note_timeout(proxies[0])
        for _ in range(2):
            with pytest.raises(TryAgain):
                link.call(f"coordinator-1@proxies:{port}", calls.HELLO, pb.HelloRequest(), 60)
        for listener in first, second:
            listener.shutdown(socket.SHUT_RDWR)
    assert dialled == proxies[::-1]
