"""Unary gRPC calls, one at a time, over one blocking TLS socket.

The grpcio client starts a pool of threads and spends most of a call handing work between them. A device makes one call
at a time, so it speaks HTTP/2 from its own thread instead. `journal/transport.md` has the figures.
"""

import math
import socket
import ssl
import struct
import time
from collections.abc import Iterator
from typing import NamedTuple
from urllib.parse import unquote

from h2 import events
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.exceptions import H2Error
from h2.settings import SettingCodes

MAX_REPLY_BYTES = 256 << 20

_PREFIX = struct.Struct(">?I")  # whether the message is compressed, and its length
_LARGEST_WINDOW = 2**31 - 1
_FRAME_BYTES = 1 << 20
_UNKNOWN = 2


class Response(NamedTuple):
    status: int
    details: str
    message: bytes


class Connection:
    """Any failure is an `OSError`, after which the connection is of no more use."""

    def __init__(self, address: str, server_name: str, tls: ssl.SSLContext, deadline: float) -> None:
        self.address = address
        self._server_name = server_name
        host, _, port = address.rpartition(":")
        with socket.create_connection((host.strip("[]"), int(port)), _until(deadline)) as plain:
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            plain.settimeout(_until(deadline))
            self._socket = tls.wrap_socket(plain, server_hostname=server_name)
        unchecked = ("validate_outbound", "normalize_outbound", "validate_inbound", "normalize_inbound")
        self._http = H2Connection(H2Configuration(**{f"{check}_headers": False for check in unchecked}))  # type: ignore[arg-type]
        self._http.initiate_connection()
        self._http.update_settings(
            {SettingCodes.INITIAL_WINDOW_SIZE: _LARGEST_WINDOW, SettingCodes.MAX_FRAME_SIZE: _FRAME_BYTES}
        )
        # At once, since a large frame may arrive in the same read as the server's consent.
        self._http.max_inbound_frame_size = _FRAME_BYTES

    def call(self, path: str, message: bytes, deadline: float) -> Response:
        try:
            return self._exchange(path, message, deadline)
        except (H2Error, ValueError) as error:
            raise ConnectionError(f"the connection broke ({error})") from None

    def close(self) -> None:
        self._socket.close()

    def _exchange(self, path: str, message: bytes, deadline: float) -> Response:
        http = self._http
        if http.inbound_flow_control_window < 2 * MAX_REPLY_BYTES:
            http.increment_flow_control_window(_LARGEST_WINDOW - http.inbound_flow_control_window)
        stream = http.get_next_available_stream_id()
        http.send_headers(stream, self._headers(path, deadline))
        unsent = memoryview(_PREFIX.pack(False, len(message)) + message)
        headers: dict[bytes, bytes] = {}
        body = bytearray()
        while True:
            while unsent and (room := min(http.local_flow_control_window(stream), http.max_outbound_frame_size)) > 0:
                http.send_data(stream, bytes(unsent[:room]), end_stream=room >= len(unsent))
                unsent = unsent[room:]
            for event in self._turn(deadline):
                match event:
                    case events.ResponseReceived() | events.TrailersReceived():
                        headers.update(event.headers)
                    case events.DataReceived():
                        body += event.data
                    case events.StreamEnded():
                        details = unquote(headers.get(b"grpc-message", b""))
                        return Response(
                            int(headers.get(b"grpc-status", _UNKNOWN)), details, bytes(body[_PREFIX.size :])
                        )
                    case events.StreamReset() if event.stream_id == stream:
                        raise ConnectionError("the server gave up the call")
                    case events.ConnectionTerminated():
                        raise ConnectionError("the server hung up")
            if len(body) > MAX_REPLY_BYTES:
                raise ConnectionError("the reply is too large")

    def _turn(self, deadline: float) -> Iterator[events.Event]:
        """Sends what is due, and waits for something to arrive."""
        self._socket.settimeout(_until(deadline))
        if data := self._http.data_to_send():
            self._socket.sendall(data)
            self._socket.settimeout(_until(deadline))
        if not (data := self._socket.recv(1 << 14)):
            raise ConnectionError("the server hung up")
        return iter(self._http.receive_data(data))

    def _headers(self, path: str, deadline: float) -> list[tuple[str, str]]:
        return [
            (":method", "POST"),
            (":scheme", "https"),
            (":path", path),
            (":authority", self._server_name),
            ("content-type", "application/grpc"),
            ("te", "trailers"),
            ("grpc-timeout", f"{math.ceil(_until(deadline))}S"),
        ]


def _until(deadline: float) -> float:
    if (left_s := deadline - time.monotonic()) <= 0:
        raise TimeoutError("timed out")
    return left_s
