"""Unary gRPC calls as a split server sees them: the HTTP/2 streams of one caller's line.

With grpcio, which hands each piece between sockets and threads, a pass cost such a server half as much again
(journal/one-host-for-eight.md). A caller that breaks the protocol or a limit loses its line.
"""

import asyncio
import logging
import math
import ssl
import struct
from collections.abc import Awaitable, Callable, Iterable, Mapping
from functools import partial
from typing import Any, NamedTuple
from urllib.parse import quote

from grpc import StatusCode
from hpack import Decoder, HPACKError

from fleettune.wire import frames
from fleettune.wire.frames import END_HEADERS, END_STREAM, FRAME_BYTES, HEADER_BYTES, PREFIX, Frame, frame
from fleettune.wire.line import Line

log = logging.getLogger(__name__)

FIRST_FRAMES, FRAMES_EARNED, BYTES_TO_EARN_A_FRAME = 100, 10, 512
"""A caller earns frames with each second, each answer and its messages' bytes. A flood of others ends its line."""

_PIECE_BYTES = 256 << 10
_LONGEST_DETAILS = 2048
_REPLY = {":status": "200", "content-type": "application/grpc"}
_HEADERS, _TRAILERS = frames.literal_headers(_REPLY), frames.literal_headers({"grpc-status": "0"})
_NO_ERROR, _REFUSED_STREAM, _CANCEL = 0, 7, 8
_UNITS_S = {"H": 3600, "M": 60, "S": 1, "m": 1e-3, "u": 1e-6, "n": 1e-9}


class Terms(NamedTuple):
    answerers: Mapping[str, Callable[[None, "Stream"], Awaitable[bytes]]]
    """By their calls' paths. They are the same as grpcio takes."""
    request_bytes: int
    unread_bytes: int
    """How much a caller may send before its request is asked for."""
    streams: int
    idle_s: float


class Stream:
    """One call, with the methods of grpcio's context that an answerer uses.

    Its task is cancelled if the caller gives it up or hangs up, or its time runs out.
    """

    def __init__(self, session: "Streams", number: int, headers: Mapping[str, str]) -> None:
        self._session, self.number, self.headers = session, number, headers
        timeout = headers.get("grpc-timeout")
        self.left_s = int(timeout[:-1][:9]) * _UNITS_S[timeout[-1]] if timeout else math.inf
        self.has_ended = False
        """The caller's side of it."""
        self.credit = 0
        """What the caller has granted beyond each stream's first room, less what it has been sent."""
        self.status, self.details = StatusCode.OK, ""
        self._prefix, self._pieces, self._room = b"", list[bytes](), session.terms.unread_bytes
        self._missing: int | None = None
        """The bytes of its request that have yet to come, once the prefix has said."""
        self._is_over = asyncio.Event()
        """Set once its request is whole, or its caller has ended it."""

    def auth_context(self) -> Mapping[str, list[bytes]]:
        return self._session.tls_facts

    def invocation_metadata(self) -> Iterable[tuple[str, str]]:
        return self.headers.items()

    def peer(self) -> str:
        return self._session.line.number

    def set_code(self, status: StatusCode) -> None:
        self.status = status

    def set_details(self, details: str) -> None:
        self.details = details

    async def read(self) -> bytes | None:
        """Returns the request, or None if it did not arrive whole. Only now may the caller send the rest."""
        if not self._is_over.is_set():
            terms = self._session.terms
            more = PREFIX.size + terms.request_bytes - terms.unread_bytes
            if more > 0:
                self._room += more
                self._session.send(frame(frames.WINDOW_UPDATE, 0, self.number, more.to_bytes(4)))
            await self._is_over.wait()
        pieces, self._pieces = self._pieces, []
        return b"".join(pieces) if self._missing == 0 else None

    def take(self, data: bytes | memoryview, is_last: bool) -> None:
        self._room -= len(data)
        if self._room < 0:
            raise ConnectionError("it sent more than it had room for")
        self.has_ended |= is_last
        if self._missing is None:
            wanted = PREFIX.size - len(self._prefix)
            self._prefix, data = self._prefix + data[:wanted], data[wanted:]
            if len(self._prefix) == PREFIX.size:
                self._read_prefix()
        if self._missing and data:
            self._pieces.append(bytes(data[: self._missing]))
            self._missing -= len(self._pieces[-1])
        if self._missing == 0 or self.has_ended:
            self._is_over.set()

    def _read_prefix(self) -> None:
        is_compressed, size = PREFIX.unpack(self._prefix)
        self._missing, most = size, self._session.terms.request_bytes
        if size > most:  # a device knows it by grpcio's words
            self._session.turn_down(self, StatusCode.RESOURCE_EXHAUSTED, f"message larger than max ({size} vs. {most})")
        elif is_compressed:
            self._session.turn_down(self, StatusCode.UNIMPLEMENTED, "the request is compressed")


class Streams:
    def __init__(self, terms: Terms, line: Line) -> None:
        self.terms, self.line, self.tls_facts = terms, line, _facts_of(line.tls)
        self._open: dict[int, Stream] = {}
        self._tasks: dict[Stream, asyncio.Task[None]] = {}
        self._changed = asyncio.Event()
        """Set when something has been sent, or room has been granted."""
        self._is_greeted, self._decoder = False, Decoder(HEADER_BYTES)
        self._heading: Frame | None = None
        """Headers that are still to be continued."""
        self._most_streams = terms.streams
        self._last = self._idle_s = self._unreturned = 0
        self._frames_left, self._frame_bytes = FIRST_FRAMES, frames.FIRST_FRAME_BYTES
        self._connection_room = self._each_stream_room = frames.FIRST_WINDOW
        settings = {
            frames.MAX_CONCURRENT_STREAMS: terms.streams,
            frames.INITIAL_WINDOW_SIZE: terms.unread_bytes,
            frames.MAX_FRAME_SIZE: FRAME_BYTES,
        }
        line.due += frame(frames.SETTINGS, 0, 0, b"".join(frames.SETTING.pack(*each) for each in settings.items()))
        line.due += frame(frames.WINDOW_UPDATE, 0, 0, (frames.LARGEST_WINDOW - frames.FIRST_WINDOW).to_bytes(4))

    @property
    def is_busy(self) -> bool:
        return bool(self._tasks)

    def receive(self, data: memoryview) -> memoryview:
        if not self._is_greeted:
            if len(data) < len(frames.PREFACE):
                return data
            if data[: len(frames.PREFACE)] != frames.PREFACE:
                raise ConnectionError("it does not speak HTTP/2")
            self._is_greeted, data = True, data[len(frames.PREFACE) :]
        whole, rest = frames.whole_frames(data)
        try:
            for each in whole:
                self._heed(each)
        except (HPACKError, struct.error, ValueError, KeyError) as error:
            raise ConnectionError(f"it broke the protocol ({error!r})") from None
        return rest

    def note_sent(self) -> None:
        self._changed.set()

    def note_second(self) -> None:
        self._frames_left += FRAMES_EARNED
        self._idle_s = 0 if self._tasks or self.line.is_delivering else self._idle_s + 1
        if self._idle_s > self.terms.idle_s:
            raise ConnectionError("it is idle")
        for stream, task in self._tasks.items():
            stream.left_s -= 1
            if stream.left_s <= -1:
                task.cancel()

    def note_stopping(self) -> None:
        """Tells the caller that no call will be answered but those that have begun."""
        self._most_streams = 0
        self.send(frame(frames.GO_AWAY, 0, 0, self._last.to_bytes(4) + _NO_ERROR.to_bytes(4)))

    def note_closed(self) -> None:
        self._open.clear()
        for task in self._tasks.values():
            task.cancel()

    def send(self, data: bytes) -> None:
        self.line.due += data
        self.line.send_due()

    def turn_down(self, stream: Stream, status: StatusCode, details: str) -> None:
        """Ends a call whatever its answerer is doing."""
        self._tasks[stream].cancel()
        self._fail(stream, status, details)

    async def _answer(self, stream: Stream) -> None:
        """Returns once the kernel has all of the answer."""
        if (answerer := self.terms.answerers.get(stream.headers.get(":path", ""))) is None:
            self._fail(stream, StatusCode.UNIMPLEMENTED, "there is no such call here")
            return self.line.send_due()
        try:
            message = await answerer(None, stream)
        except Exception:
            log.exception("a call has failed")
            stream.status, stream.details = StatusCode.UNKNOWN, "the server failed, and its log says why"
        if stream.status is not StatusCode.OK:
            self._fail(stream, stream.status, stream.details)
        elif stream.number in self._open:
            unsent = memoryview(PREFIX.pack(False, len(message)) + message)
            del message
            await self._queue_reply(stream, unsent)
        self.line.send_due()
        while self.line.is_backed_up and self.line.session:
            await self._change()

    async def _queue_reply(self, stream: Stream, unsent: memoryview) -> None:
        """Leaves its last piece due, with the trailers."""
        self.line.due += frame(frames.HEADERS, END_HEADERS, stream.number, _HEADERS)
        while unsent := self._queue_piece(stream, unsent):
            self.line.send_due()
            while self.line.is_backed_up or self._room_for(stream) <= 0:
                await self._change()
        self._finish(stream, _TRAILERS)

    def _queue_piece(self, stream: Stream, unsent: memoryview) -> memoryview:
        """Queues as much as one frame may hold. Returns the rest."""
        piece = unsent[: max(0, self._room_for(stream))]
        if piece:
            self.line.due += frame(frames.DATA, 0, stream.number, piece)
            self._connection_room -= len(piece)
            stream.credit -= len(piece)
            self._frames_left += len(piece) // BYTES_TO_EARN_A_FRAME
        return unsent[len(piece) :]

    def _room_for(self, stream: Stream) -> int:
        return min(self._connection_room, self._each_stream_room + stream.credit, self._frame_bytes, _PIECE_BYTES)

    async def _change(self) -> None:
        self._changed.clear()
        await self._changed.wait()

    def _fail(self, stream: Stream, status: StatusCode, details: str) -> None:
        said = quote(details[:_LONGEST_DETAILS], " :,'()", errors="replace")[: HEADER_BYTES // 2]
        self._finish(
            stream, frames.literal_headers(_REPLY | {"grpc-status": str(status.value[0]), "grpc-message": said})
        )

    def _finish(self, stream: Stream, trailers: bytes) -> None:
        if self._open.pop(stream.number, None):
            self._frames_left += FRAMES_EARNED
            self.line.due += frame(frames.HEADERS, END_HEADERS | END_STREAM, stream.number, trailers)
            if not stream.has_ended:
                self.line.due += _reset(stream.number, _NO_ERROR)

    def _heed(self, taken: Frame) -> None:
        kind, flags, number, payload = taken
        self._frames_left -= 1
        if self._frames_left < 0:
            raise ConnectionError("it sends too many frames")
        if (kind == frames.CONTINUATION) != (self._heading is not None):
            raise ConnectionError("its headers are out of order")
        match kind:
            case frames.DATA:
                self._take_data(number, payload, bool(flags & END_STREAM))
            case frames.SETTINGS if not flags & frames.ACK:
                self._take_settings(dict(frames.SETTING.iter_unpack(payload)))
            case frames.HEADERS | frames.CONTINUATION:
                self._take_headers(taken)
            case frames.WINDOW_UPDATE if number == 0:
                self._connection_room += int.from_bytes(payload[:4])
                self._changed.set()
            case frames.WINDOW_UPDATE if number in self._open:
                self._open[number].credit += int.from_bytes(payload[:4])
                self._changed.set()
            case frames.PING if not flags & frames.ACK:
                self.line.due += frame(frames.PING, frames.ACK, 0, payload[:8])
            case frames.RESET if number in self._open:
                self._tasks[self._open.pop(number)].cancel()

    def _take_settings(self, settings: Mapping[int, int]) -> None:
        self._each_stream_room = settings.get(frames.INITIAL_WINDOW_SIZE, self._each_stream_room)
        self._frame_bytes = max(frames.FIRST_FRAME_BYTES, settings.get(frames.MAX_FRAME_SIZE, self._frame_bytes))
        self.line.due += frame(frames.SETTINGS, frames.ACK, 0)
        self._changed.set()

    def _take_data(self, number: int, data: bytes | memoryview, is_last: bool) -> None:
        """Only a stream's own room holds a caller back, so the connection's is given back as it is used."""
        self._frames_left += len(data) // BYTES_TO_EARN_A_FRAME
        self._unreturned += len(data)
        if self._unreturned > frames.LARGEST_WINDOW // 2:
            self.line.due += frame(frames.WINDOW_UPDATE, 0, 0, self._unreturned.to_bytes(4))
            self._unreturned = 0
        if stream := self._open.get(number):
            stream.take(data, is_last)

    def _take_headers(self, taken: Frame) -> None:
        first = self._heading or taken._replace(payload=b"")
        block = b"".join((first.payload, taken.payload))
        if len(block) > HEADER_BYTES or taken.stream != first.stream:
            raise ConnectionError("its headers are too large, or mixed")
        self._heading = None if taken.flags & END_HEADERS else first._replace(payload=block)
        if not self._heading:
            self._begin(first.stream, frames.plain_headers(block) or frames.decoded(block, self._decoder))
            self._take_data(first.stream, b"", bool(first.flags & END_STREAM))

    def _begin(self, number: int, headers: Mapping[str, str]) -> None:
        if number <= self._last or number % 2 == 0:
            raise ConnectionError("its streams are out of order")
        self._last = number
        if len(self._open) >= self._most_streams:
            self.line.due += _reset(number, _REFUSED_STREAM)
            return
        stream = self._open[number] = Stream(self, number, headers)
        self._idle_s, self._tasks[stream] = 0, asyncio.create_task(self._answer(stream))
        self._tasks[stream].add_done_callback(partial(self._forget, stream))

    def _forget(self, stream: Stream, _: object) -> None:
        del self._tasks[stream]
        if self._open.pop(stream.number, None):
            self.send(_reset(stream.number, _CANCEL))


def _reset(number: int, code: int) -> bytes:
    return frame(frames.RESET, 0, number, code.to_bytes(4))


def _facts_of(tls: ssl.SSLObject) -> dict[str, list[bytes]]:
    """The caller's certificate and its name, as grpcio gives them. The handshake has checked it."""
    certificate: Any = tls.getpeercert()
    names = [value.encode() for part in certificate["subject"] for key, value in part if key == "commonName"]
    pem = ssl.DER_cert_to_PEM_cert(tls.getpeercert(binary_form=True) or b"")
    return {"x509_common_name": names or [b""], "x509_pem_cert": [pem.encode()]}
