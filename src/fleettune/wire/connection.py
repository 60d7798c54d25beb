"""Unary gRPC calls, one at a time, over one blocking TLS socket.

The grpcio client starts a pool of threads and spends most of a call handing work between them. A device makes one call
at a time, so it speaks HTTP/2 from its own thread instead. `journal/transport.md` has the figures.

A call waits for as long as the server shows signs of life, so no caller has to guess how long a reply may take.
"""

import math
import socket
import ssl
import struct
import time
from functools import lru_cache
from typing import NamedTuple
from urllib.parse import unquote

from hpack import Decoder, HPACKError

from fleettune.wire import frames
from fleettune.wire.addresses import dial, note_timeout, tls_name
from fleettune.wire.calls import PROTOCOL, PROTOCOL_HEADER
from fleettune.wire.frames import frame
from fleettune.wire.traffic import SocketMeter, Traffic

MAX_REPLY_BYTES = 256 << 20
SILENCE_S = 8
"""A server that shows no sign of life for this long is given up. It is sent a ping halfway through."""

_PREFIX = struct.Struct(">?I")  # whether the message is compressed, and its length
_SETTINGS = {frames.ENABLE_PUSH: 0, frames.INITIAL_WINDOW_SIZE: frames.LARGEST_WINDOW, frames.MAX_FRAME_SIZE: 1 << 20}
_OPENING = frames.PREFACE + frame(frames.SETTINGS, 0, 0, b"".join(frames.SETTING.pack(*x) for x in _SETTINGS.items()))
_UNKNOWN = 2
_PING = frame(frames.PING, 0, 0, bytes(8))
_PING_BYTES = len(_PING) + 22  # in a TLS record


class Response(NamedTuple):
    status: int
    details: str
    message: bytes


class Silence(TimeoutError):
    """The server, or its machine, has stopped answering without closing the connection."""


class Connection:
    """Any failure is an `OSError`, after which the connection is of no more use."""

    def __init__(
        self,
        address: str,
        server_name: str,
        tls: ssl.SSLContext,
        deadline: float,
        traffic: Traffic,
        dial_s: float = SILENCE_S,
    ) -> None:
        self.address = address
        self._traffic, self._counted = traffic, (0, 0)
        self._server_name = server_name
        self._ip = ""
        try:
            with dial(address, min(dial_s, _until(deadline))) as plain:
                self._ip = plain.getpeername()[0]
                plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                plain.settimeout(min(SILENCE_S, _until(deadline)))
                self._socket = tls.wrap_socket(plain, server_hostname=tls_name(address, server_name))
        except TimeoutError:
            note_timeout(self._ip)
            raise Silence("it did not pick up") from None
        self._decoder, self._received, self._due = Decoder(), bytearray(), bytearray(_OPENING)
        self._meter = SocketMeter(self._socket)
        self._delivered = self._quiet_s = 0
        self._stream, self._frame_bytes, self._receiving_room = -1, frames.FIRST_FRAME_BYTES, frames.FIRST_WINDOW
        self._connection_room = self._each_stream_room = frames.FIRST_WINDOW
        self._stream_credit = 0
        """What the server has granted this call beyond each stream's first room, less what it has sent."""

    def call(self, path: str, message: bytes, deadline: float) -> Response:
        try:
            return self._exchange(path, message, deadline)
        except TimeoutError:
            note_timeout(self._ip)
            raise
        except (HPACKError, struct.error, ValueError) as error:
            raise ConnectionError(f"the connection broke ({error})") from None
        finally:
            (up, down), self._counted = self._counted, self._meter.on_link()
            self._traffic.up += self._counted[0] - up
            self._traffic.down += self._counted[1] - down

    def close(self) -> None:
        self._socket.close()

    def _exchange(self, path: str, message: bytes, deadline: float) -> Response:
        self._begin(_headers(path, self._server_name, math.ceil(_until(deadline))))
        unsent = memoryview(_PREFIX.pack(False, len(message)) + message)
        headers: dict[bytes, bytes] = {}
        body, block, ended = bytearray(), bytearray(), False
        while not ended or block:
            if unsent:
                unsent = self._queue(unsent)
            kind, flags, stream, payload = self._next_frame(deadline)
            if kind not in (frames.DATA, frames.HEADERS, frames.CONTINUATION):
                self._heed(kind, flags, stream, payload)
                continue
            if stream != self._stream:
                raise ConnectionError("the server answered another call")
            ended |= bool(flags & frames.END_STREAM)
            (body if kind == frames.DATA else block).extend(payload)
            if len(body) + len(block) > MAX_REPLY_BYTES:
                raise ConnectionError("the reply is too large")
            if kind != frames.DATA and flags & frames.END_HEADERS:
                headers.update(self._decoder.decode(bytes(block), raw=True))
                block.clear()
        if unsent:  # it answered without reading
            self._due += frame(frames.RESET, 0, self._stream, bytes(4))
        self._receiving_room -= len(body)
        details = unquote(headers.get(b"grpc-message", b""))
        status = int(headers.get(b"grpc-status", _UNKNOWN))
        if not status and _PREFIX.unpack_from(body) != (False, len(body) - _PREFIX.size):  # a part may well parse
            raise ConnectionError("the reply is not one whole message")
        return Response(status, details, bytes(memoryview(body)[_PREFIX.size :]))

    def _begin(self, headers: bytes) -> None:
        if self._receiving_room < 2 * MAX_REPLY_BYTES:
            self._due += frame(frames.WINDOW_UPDATE, 0, 0, (4 * MAX_REPLY_BYTES).to_bytes(4))
            self._receiving_room += 4 * MAX_REPLY_BYTES
        self._stream, self._stream_credit = self._stream + 2, 0
        self._due += frame(frames.HEADERS, frames.END_HEADERS, self._stream, headers)

    def _queue(self, unsent: memoryview) -> memoryview:
        """Queues as much of the request as the server has room for. Returns the rest."""
        while unsent:
            room = min(self._connection_room, self._each_stream_room + self._stream_credit, self._frame_bytes)
            if room <= 0:
                break
            piece, unsent = bytes(unsent[:room]), unsent[room:]
            self._due += frame(frames.DATA, 0 if unsent else frames.END_STREAM, self._stream, piece)
            self._connection_room -= len(piece)
            self._stream_credit -= len(piece)
        return unsent

    def _heed(self, kind: int, flags: int, stream: int, payload: bytes | bytearray) -> None:
        match kind:
            case frames.WINDOW_UPDATE if stream == 0:
                self._connection_room += int.from_bytes(payload)
            case frames.WINDOW_UPDATE if stream == self._stream:
                self._stream_credit += int.from_bytes(payload)
            case frames.SETTINGS if not flags & frames.ACK:
                settings = dict(frames.SETTING.iter_unpack(payload))
                self._each_stream_room = settings.get(frames.INITIAL_WINDOW_SIZE, self._each_stream_room)
                self._frame_bytes = settings.get(frames.MAX_FRAME_SIZE, self._frame_bytes)
                self._due += frame(frames.SETTINGS, frames.ACK, 0)
            case frames.PING if not flags & frames.ACK:
                self._due += frame(frames.PING, frames.ACK, 0, payload)
            case frames.RESET if stream == self._stream:
                raise ConnectionError("the server gave up the call")
            case frames.GO_AWAY:
                raise ConnectionError("the server hung up")

    def _next_frame(self, deadline: float) -> frames.Frame:
        """Sends what is due before it waits."""
        while (taken := frames.take_frame(self._received)) is None:
            self._socket.settimeout(min(1, _until(deadline)))
            try:
                self._send_or_receive()
            except TimeoutError:
                self._note_quiet_second()
        return taken

    def _send_or_receive(self) -> None:
        if self._due:
            self._meter.sent += (sent := self._socket.send(self._due))
            del self._due[:sent]
        elif data := self._socket.recv(1 << 14):
            self._received += data
            self._meter.received += len(data)
            self._quiet_s = 0
        else:
            raise ConnectionError("the server hung up")

    def _note_quiet_second(self) -> None:
        """Seconds are counted and not read from a clock, so that a device that was suspended blames no server.

        A slow transfer shows only in the kernel's counts. A paused server's kernel still takes a ping, which is why
        that much is no sign of life.
        """
        earlier, self._delivered = self._delivered, self._meter.delivered()
        self._quiet_s = 1 if self._delivered - earlier > _PING_BYTES else self._quiet_s + 1
        if self._quiet_s == SILENCE_S // 2:
            self._due += _PING
        elif self._quiet_s >= SILENCE_S:
            raise Silence(f"no sign of life for {SILENCE_S} s")


@lru_cache(16)
def _headers(path: str, server_name: str, timeout_s: int) -> bytes:
    http = {":method": "POST", ":scheme": "https", ":path": path, ":authority": server_name, "te": "trailers"}
    grpc = {"content-type": "application/grpc", "grpc-timeout": f"{timeout_s}S", PROTOCOL_HEADER: str(PROTOCOL)}
    return frames.literal_headers(http | grpc)


def _until(deadline: float) -> float:
    if (left_s := deadline - time.monotonic()) <= 0:
        raise TimeoutError("timed out")
    return left_s
