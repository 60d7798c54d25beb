"""Unary gRPC calls, one at a time, over one blocking TLS socket.

The grpcio client starts a pool of threads and spends most of a call handing work between them. A device makes one call
at a time, so it speaks HTTP/2 from its own thread instead. `journal/company-networks.md` has the figures.

A call waits for as long as the server shows signs of life, so no caller has to guess how long a reply may take.
"""

import math
import socket
import ssl
import struct
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import lru_cache
from typing import Any, NamedTuple, TypeVar
from urllib.parse import unquote

from h2 import events
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.exceptions import H2Error, StreamClosedError
from h2.settings import SettingCodes
from hpack import Encoder, NeverIndexedHeaderTuple
from hyperframe.frame import Frame, GoAwayFrame

from fleettune.wire.addresses import by_seconds, dial, has_a_proxy, note_closed, note_timeout, tls_name
from fleettune.wire.calls import PROTOCOL, PROTOCOL_HEADER
from fleettune.wire.traffic import SocketMeter, Traffic

MAX_REPLY_BYTES = 256 << 20
SILENCE_S = 8
"""A server that shows no sign of life for this long is given up. It is sent a ping halfway through."""
DOUBT_S = 5
"""By now the ping has had a second."""
EARLY_DOUBT_S = 3
"""Likewise, for a caller that is in a hurry, and pings sooner."""

_PREFIX = struct.Struct(">?I")  # whether the message is compressed, and its length
_WINDOW = 1 << 30
_SETTINGS: dict[SettingCodes | int, int] = {
    SettingCodes.ENABLE_PUSH: 0,
    SettingCodes.INITIAL_WINDOW_SIZE: _WINDOW,
    SettingCodes.MAX_FRAME_SIZE: 1 << 20,
}
_CONFIGURATION = H2Configuration(
    validate_outbound_headers=False,
    normalize_outbound_headers=False,
    validate_inbound_headers=False,
    normalize_inbound_headers=False,
)
"""The request's headers are constants, and only two of the reply's are read."""
_FRAME_BYTES = 64 << 10
"""A request is framed and sent a piece at a time, since `h2` makes several copies of each."""
_FAILED_DIAL_BYTES, _ERROR_PAGE_BYTES = 500, 5000
"""What a dial that leaves no socket to ask is taken to have cost: a look-up and a few SYNs, or a proxy's refusal."""
_UNKNOWN = 2
_PING_BYTES = 39  # in a TLS record

Result = TypeVar("Result")


class Response(NamedTuple):
    status: int
    details: str
    message: bytes | memoryview


class Silence(TimeoutError):
    """The server, or its machine, has stopped answering without closing the connection."""


class _Literals(Encoder):
    """Indexes no header, so that one encoding serves every call and connection."""

    def encode(self, headers: Any, huffman: bool = True) -> bytes:
        return _literally(*headers)


@lru_cache(32)
def _literally(*headers: tuple[bytes, bytes]) -> bytes:
    return Encoder().encode([NeverIndexedHeaderTuple(*each) for each in headers], huffman=False)


class _Http(H2Connection):
    """Lets a stream outlast a GOAWAY, as RFC 9113 does. `h2` itself takes any later frame for an error."""

    MAX_CLOSED_STREAMS = 16

    def _receive_goaway_frame(self, frame: GoAwayFrame) -> tuple[list[Frame], list[events.Event]]:
        event = events.ConnectionTerminated()
        event.last_stream_id = 0 if frame.error_code else frame.last_stream_id
        return [], [event]


class Connection:
    """Any failure is an `OSError`, after which the connection is of no more use.

    `on_quiet` is told how many seconds a dial or a handshake has taken, after each, and when a call's silence reaches
    `DOUBT_S`, or `EARLY_DOUBT_S` if it `is_in_a_hurry`. It may raise `Silence`.
    """

    def __init__(
        self,
        address: str,
        server_name: str,
        tls: ssl.SSLContext,
        deadline: float,
        traffic: Traffic,
        dial_s: float = SILENCE_S,
        on_quiet: Callable[[int], None] = lambda _: None,
        is_in_a_hurry: bool = False,
    ) -> None:
        self.address, self._on_quiet, self._is_in_a_hurry = address, on_quiet, is_in_a_hurry
        self._traffic, self._counted = traffic, (0, 0)
        self._server_name = server_name
        self._ip, name = "", tls_name(address, server_name)
        try:
            with dial(address, min(dial_s, _until(deadline)), on_quiet) as plain:
                self._ip = plain.getpeername()[0]
                plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self._socket = tls.wrap_socket(plain, server_hostname=name, do_handshake_on_connect=False)
            self._meter = SocketMeter(self._socket)
            with ExitStack() as on_failure:
                on_failure.callback(self.close)
                on_failure.callback(self._count)
                for wait_s in by_seconds(min(SILENCE_S, _until(deadline)), on_quiet):
                    self._socket.settimeout(wait_s)
                    with suppress(TimeoutError):
                        self._socket.do_handshake()
                        break
                on_failure.pop_all()
        except TimeoutError as error:
            note_timeout(self._ip)
            kind = type(error) if isinstance(error, Silence) else Silence
            raise kind(f"it did not pick up ({error})") from None
        except OSError:
            note_closed(address, self._ip)
            raise
        finally:
            if not self._ip:
                traffic.down += _ERROR_PAGE_BYTES if has_a_proxy() else _FAILED_DIAL_BYTES
        self._delivered = self._quiet_s = 0
        self._is_going_away = False
        self._http = _Http(_CONFIGURATION)
        self._http.encoder = _Literals()
        self._http.initiate_connection()
        self._http.update_settings(_SETTINGS)
        self._http.increment_flow_control_window(_WINDOW)
        # A large frame may come in one read with the settings' acknowledgement, before `h2` has heeded that.
        self._http.max_inbound_frame_size = _SETTINGS[SettingCodes.MAX_FRAME_SIZE]

    def call(
        self, path: str, message: bytes, deadline: float, in_silence: Callable[[], None] | None = None
    ) -> Response:
        """With `in_silence`, it asks for no sign of life, and calls that in each quiet second instead."""
        self._in_silence = in_silence
        try:
            return self._exchange(path, message, deadline)
        except TimeoutError:
            note_timeout(self._ip)
            raise
        except (H2Error, struct.error, ValueError) as error:
            raise ConnectionError(f"the connection broke ({error})") from None
        finally:
            self._count()

    def probe(self, every_s: int) -> None:
        """Has the kernel test the line whenever it has been idle so long, so that a call fails if a router has
        forgotten it. A probe and its answer take about 100 bytes."""
        self._socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, every_s)
        self._socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, SILENCE_S)

    def close(self) -> None:
        self._socket.close()

    def _count(self) -> None:
        (up, down), self._counted = self._counted, self._meter.on_link()
        self._traffic.up += self._counted[0] - up
        self._traffic.down += self._counted[1] - down

    def _exchange(self, path: str, message: bytes, deadline: float) -> Response:
        if self._is_going_away:
            raise ConnectionError("the server takes no more calls on this connection")
        self._deadline, stream = deadline, self._http.get_next_available_stream_id()
        self._http.send_headers(stream, _headers(path, self._server_name, math.ceil(_until(deadline))))
        first, rest = _PREFIX.pack(False, len(message)) + message[:_FRAME_BYTES], memoryview(message)[_FRAME_BYTES:]
        unsent = [memoryview(first), rest] if rest else [memoryview(first)]  # so that a large one is not copied
        headers: dict[bytes, bytes] = {}
        body, ended = bytearray(), False
        while not ended:
            self._send(stream, unsent)
            for event in self._receive():
                match event:
                    case events.DataReceived():
                        body += event.data
                        self._http.acknowledge_received_data(event.flow_controlled_length, stream)
                        if len(body) > MAX_REPLY_BYTES:
                            raise ConnectionError("the reply is too large")
                    case events.ResponseReceived() | events.TrailersReceived():
                        headers.update(event.headers)
                    case events.StreamEnded():
                        ended = True
                    case events.StreamReset() if event.stream_id == stream and not ended:
                        raise ConnectionError("the server gave up the call")
                    case events.ConnectionTerminated():
                        self._is_going_away = True
                        if stream > (event.last_stream_id or 0) and not ended:
                            raise ConnectionError("the server hung up")
        if unsent:  # it answered without reading
            with suppress(StreamClosedError):
                self._http.reset_stream(stream)
        details = unquote(headers.get(b"grpc-message", b""))
        status = int(headers.get(b"grpc-status", _UNKNOWN))
        if not status and _PREFIX.unpack_from(body) != (False, len(body) - _PREFIX.size):  # a part may well parse
            raise ConnectionError("the reply is not one whole message")
        return Response(status, details, memoryview(body)[_PREFIX.size :])

    def _send(self, stream: int, unsent: list[memoryview]) -> None:
        """Sends all that is due, and takes from `unsent` as much as the server has room for.

        A nearby proxy, of which the device may not know, takes a request at once, however slowly it passes it on. So
        empty settings go among the pieces: the server acknowledges each as it arrives, which is a sign of life.
        """
        http, most = self._http, min(self._http.max_outbound_frame_size, _FRAME_BYTES)
        while unsent and (room := min(http.local_flow_control_window(stream), most)) > 0:
            piece, rest = unsent[0][:room], unsent[0][room:]
            unsent[:1] = [rest] if rest else []
            http.send_data(stream, piece, end_stream=not unsent)
            if unsent:
                http.update_settings({})
            self._flush()
        self._flush()

    def _flush(self) -> None:
        due = memoryview(self._http.data_to_send())
        while due:
            self._meter.sent += (sent := self._within_a_second(self._socket.send, due) or 0)
            due = due[sent:]

    def _receive(self) -> list[events.Event]:
        while (data := self._within_a_second(self._socket.recv, 1 << 14)) != b"":
            if data is None:
                self._flush()  # a ping may be due
                continue
            self._meter.received, self._quiet_s = self._meter.received + len(data), 0
            if news := self._http.receive_data(data):
                return news
        raise ConnectionError("the server hung up")

    def _within_a_second(self, transfer: Callable[[Any], Result], argument: object) -> Result | None:
        if (timeout_s := min(1, _until(self._deadline))) != self._socket.gettimeout():
            self._socket.settimeout(timeout_s)
        try:
            return transfer(argument)
        except TimeoutError:
            (self._in_silence or self._note_quiet_second)()
            return None

    def _note_quiet_second(self) -> None:
        """Seconds are counted and not read from a clock, so that a device that was suspended blames no server.

        A slow transfer shows only in the kernel's counts. A paused server's kernel still takes a ping, which is why
        that much is no sign of life.
        """
        earlier, self._delivered = self._delivered, self._meter.delivered()
        self._quiet_s = 1 if self._delivered - earlier > _PING_BYTES else self._quiet_s + 1
        if self._quiet_s == (EARLY_DOUBT_S - 1 if self._is_in_a_hurry else SILENCE_S // 2):
            self._http.ping(bytes(8))
        elif self._quiet_s >= SILENCE_S:
            raise Silence(f"no sign of life for {SILENCE_S} s")
        elif self._quiet_s == DOUBT_S:
            note_timeout(self._ip)  # so that whatever `on_quiet` dials goes through another proxy
            self._doubt(at_most_s=SILENCE_S - DOUBT_S - 1)
        elif self._quiet_s == EARLY_DOUBT_S and self._is_in_a_hurry:
            self._doubt(at_most_s=DOUBT_S - EARLY_DOUBT_S - 1)

    def _doubt(self, at_most_s: int) -> None:
        """Calls `on_quiet`, whose time counts as silence too."""
        began = time.monotonic()
        self._on_quiet(self._quiet_s)
        self._quiet_s += min(int(time.monotonic() - began), at_most_s)


def _headers(path: str, server_name: str, timeout_s: int) -> list[tuple[str, str]]:
    http = {":method": "POST", ":scheme": "https", ":path": path, ":authority": server_name, "te": "trailers"}
    grpc = {"content-type": "application/grpc", "grpc-timeout": f"{timeout_s}S", PROTOCOL_HEADER: str(PROTOCOL)}
    return [*(http | grpc).items()]


def _until(deadline: float) -> float:
    if (left_s := deadline - time.monotonic()) <= 0:
        raise TimeoutError("timed out")
    return left_s
