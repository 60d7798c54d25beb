"""Unary gRPC calls as a server sees them: the HTTP/2 streams of one caller's line.

grpcio's asyncio server spends most of a call handing work between threads: see `journal/answering-calls.md`.
"""

import asyncio
import math
import struct
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any, NamedTuple
from urllib.parse import quote

from hpack import Decoder, HPACKError

from fleettune.wire import frames
from fleettune.wire.frames import END_HEADERS, END_STREAM, PREFIX, frame
from fleettune.wire.listener import Line
from fleettune.wire.refusals import Crowded, TryAgain

UNREAD_BYTES = 128 << 10
"""How much a caller may send ahead of its admission."""
FRAME_BYTES, HEADER_BYTES = 64 << 10, 2 << 10
FIRST_FRAMES, FRAMES_EARNED, BYTES_TO_EARN_A_FRAME = 100, 10, 512
"""A caller earns frames with each second, each answer and its messages' bytes. A flood of others ends its line."""

_PIECE_BYTES = 256 << 10
_REPLY = {":status": "200", "content-type": "application/grpc"}
_HEADERS, _TRAILERS = frames.literal_headers(_REPLY), frames.literal_headers({"grpc-status": "0"})
_NO_ERROR, _REFUSED_STREAM, _CANCEL = 0, 7, 8
_UNITS_S = {b"H": 3600, b"M": 60, b"S": 1, b"m": 1e-3, b"u": 1e-6, b"n": 1e-9}


class Terms(NamedTuple):
    request_bytes: int
    streams: int
    idle_s: float


class Stream:
    """One call. Its task is cancelled if the caller gives it up or hangs up, or its time runs out."""

    def __init__(self, session: "Streams", number: int, path: bytes, left_s: float) -> None:
        self._session, self.number, self.path, self.left_s = session, number, path, left_s
        self.peer = session.line.peer
        self.has_ended = False
        """The caller's side of it."""
        self.credit = 0
        """What the caller has granted beyond each stream's first room, less what it has been sent."""
        self._body, self._room = bytearray(), UNREAD_BYTES
        self._request: bytes | TryAgain | None = None
        self._arrived: asyncio.Event | None = None

    async def read(self, limit_s: float) -> bytes:
        """Only now may the caller send the rest."""
        if self._request is None:
            self._arrived, more = asyncio.Event(), PREFIX.size + self._session.terms.request_bytes - UNREAD_BYTES
            if more > 0:
                self._room += more
                self._session.send(frame(frames.WINDOW_UPDATE, 0, self.number, more.to_bytes(4)))
            try:
                async with asyncio.timeout(limit_s):
                    await self._arrived.wait()
            except TimeoutError:
                raise TryAgain("the request was too long in arriving") from None
        request, self._request = self._request, b""
        if isinstance(request, TryAgain):
            raise request
        return request or b""

    async def reply(self, message: bytes) -> None:
        """Returns once the kernel has all of it."""
        session, unsent = self._session, memoryview(PREFIX.pack(False, len(message)) + message)
        if not session.is_open(self):
            return
        session.line.due += frame(frames.HEADERS, END_HEADERS, self.number, _HEADERS)
        while unsent := session.queue(self, unsent):
            session.line.send_due()
            while session.line.due or session.room_for(self) <= 0:
                await session.change()
        session.finish(self, _TRAILERS)
        while session.line.due:
            await session.change()

    def fail(self, status: int, details: str) -> None:
        outcome = {"grpc-status": str(status), "grpc-message": quote(details, " :,'", errors="replace")[:HEADER_BYTES]}
        self._session.finish(self, frames.literal_headers(_REPLY | outcome))

    def take(self, data: bytes | bytearray, is_last: bool) -> None:
        self._room -= len(data)
        if self._room < 0:
            raise ConnectionError("it sent more than it had room for")
        self.has_ended |= is_last
        if self._request is None:
            self._body += data
            self._request = self._judge()
            if self._request is not None:
                self._body = bytearray()
                if self._arrived:
                    self._arrived.set()

    def _judge(self) -> bytes | TryAgain | None:
        if len(self._body) >= PREFIX.size:
            is_compressed, size = PREFIX.unpack_from(self._body)
            if size > (most := self._session.terms.request_bytes):
                return Crowded(f"the request has {size} bytes, and the most is {most}")
            if is_compressed:
                return TryAgain("the request is compressed")
            if len(self._body) >= PREFIX.size + size:
                return bytes(memoryview(self._body)[PREFIX.size : PREFIX.size + size])
        return TryAgain("the request did not arrive whole") if self.has_ended else None


class Streams:
    """A caller that breaks the protocol or a limit loses its line."""

    def __init__(self, answer: Callable[[Stream], Coroutine[Any, Any, None]], terms: Terms, line: Line) -> None:
        self._answer, self.terms, self.line = answer, terms, line
        self._open: dict[int, Stream] = {}
        self._tasks: dict[Stream, asyncio.Task[None]] = {}
        self._changed = asyncio.Event()
        self._received, self._is_greeted, self._decoder = bytearray(), False, Decoder(HEADER_BYTES)
        self._heading: frames.Frame | None = None
        """Headers that are still to be continued."""
        self._last = self._idle_s = self._unreturned = 0
        self._frames_left, self._frame_bytes = FIRST_FRAMES, frames.FIRST_FRAME_BYTES
        self._connection_room = self._each_stream_room = frames.FIRST_WINDOW
        settings = {
            frames.MAX_CONCURRENT_STREAMS: terms.streams,
            frames.INITIAL_WINDOW_SIZE: UNREAD_BYTES,
            frames.MAX_FRAME_SIZE: FRAME_BYTES,
        }
        line.due += frame(frames.SETTINGS, 0, 0, b"".join(frames.SETTING.pack(*each) for each in settings.items()))
        line.due += frame(frames.WINDOW_UPDATE, 0, 0, (frames.LARGEST_WINDOW - frames.FIRST_WINDOW).to_bytes(4))

    @property
    def is_busy(self) -> bool:
        return bool(self._tasks)

    def receive(self, data: bytes) -> None:
        self._received += data
        if not self._is_greeted:
            if len(self._received) < len(frames.PREFACE):
                return
            if not self._received.startswith(frames.PREFACE):
                raise ConnectionError("it does not speak HTTP/2")
            del self._received[: len(frames.PREFACE)]
            self._is_greeted = True
        try:
            while int.from_bytes(self._received[:3]) <= FRAME_BYTES:
                if (taken := frames.take_frame(self._received)) is None:
                    return
                self._heed(taken)
        except (HPACKError, struct.error, ValueError, KeyError) as error:
            raise ConnectionError(f"it broke the protocol ({error!r})") from None
        raise ConnectionError("its frame is too large")

    def note_sent(self) -> None:
        self._changed.set()

    def note_second(self) -> None:
        self._frames_left += FRAMES_EARNED
        self._idle_s = 0 if self._tasks else self._idle_s + 1
        if self._idle_s > self.terms.idle_s:
            raise ConnectionError("it is idle")
        for stream, task in self._tasks.items():
            stream.left_s -= 1
            if stream.left_s <= -1:
                task.cancel()

    def note_closed(self) -> None:
        self._open.clear()
        for task in self._tasks.values():
            task.cancel()

    def is_open(self, stream: Stream) -> bool:
        return stream.number in self._open

    def send(self, data: bytes) -> None:
        self.line.due += data
        self.line.send_due()

    async def change(self) -> None:
        """Until something has been sent, or room has been granted."""
        self._changed.clear()
        await self._changed.wait()

    def room_for(self, stream: Stream) -> int:
        return min(self._connection_room, self._each_stream_room + stream.credit, self._frame_bytes, _PIECE_BYTES)

    def queue(self, stream: Stream, unsent: memoryview) -> memoryview:
        """As much of a reply as one frame may hold. Returns the rest."""
        if piece := unsent[: max(0, self.room_for(stream))]:
            self.line.due += frame(frames.DATA, 0, stream.number, piece)
            self._connection_room -= len(piece)
            stream.credit -= len(piece)
            self._frames_left += len(piece) // BYTES_TO_EARN_A_FRAME
        return unsent[len(piece) :]

    def finish(self, stream: Stream, trailers: bytes) -> None:
        if self._open.pop(stream.number, None):
            self._frames_left += FRAMES_EARNED
            ending = frame(frames.HEADERS, END_HEADERS | END_STREAM, stream.number, trailers)
            self.send(ending if stream.has_ended else ending + _reset(stream.number, _NO_ERROR))

    def _heed(self, taken: frames.Frame) -> None:
        kind, flags, number, payload = taken
        self._frames_left -= 1
        if self._frames_left < 0:
            raise ConnectionError("it sends too many frames")
        if (kind == frames.CONTINUATION) != (self._heading is not None):
            raise ConnectionError("its headers are out of order")
        match kind:
            case frames.DATA:
                self._take_data(number, payload, bool(flags & END_STREAM))
            case frames.HEADERS | frames.CONTINUATION:
                self._take_headers(taken)
            case frames.WINDOW_UPDATE if number == 0:
                self._connection_room += int.from_bytes(payload[:4])
                self._changed.set()
            case frames.WINDOW_UPDATE if number in self._open:
                self._open[number].credit += int.from_bytes(payload[:4])
                self._changed.set()
            case frames.SETTINGS if not flags & frames.ACK:
                settings = dict(frames.SETTING.iter_unpack(payload))
                self._each_stream_room = settings.get(frames.INITIAL_WINDOW_SIZE, self._each_stream_room)
                self._frame_bytes = max(self._frame_bytes, settings.get(frames.MAX_FRAME_SIZE, 0))
                self.line.due += frame(frames.SETTINGS, frames.ACK, 0)
            case frames.PING if not flags & frames.ACK:
                self.line.due += frame(frames.PING, frames.ACK, 0, payload[:8])
            case frames.RESET if number in self._open:
                self._tasks[self._open.pop(number)].cancel()

    def _take_data(self, number: int, data: bytes | bytearray, is_last: bool) -> None:
        """Only a stream's own room holds a caller back, so the connection's is given back as it is used."""
        self._frames_left += len(data) // BYTES_TO_EARN_A_FRAME
        self._unreturned += len(data)
        if self._unreturned > frames.LARGEST_WINDOW // 2:
            self.line.due += frame(frames.WINDOW_UPDATE, 0, 0, self._unreturned.to_bytes(4))
            self._unreturned = 0
        if stream := self._open.get(number):
            stream.take(data, is_last)

    def _take_headers(self, taken: frames.Frame) -> None:
        whole = self._heading._replace(payload=self._heading.payload + taken.payload) if self._heading else taken
        if len(whole.payload) > HEADER_BYTES or taken.stream != whole.stream:
            raise ConnectionError("its headers are too large, or mixed")
        self._heading = None if taken.flags & END_HEADERS else whole
        if not self._heading:
            self._begin(whole.stream, dict(self._decoder.decode(bytes(whole.payload), raw=True)))
            self._take_data(whole.stream, b"", bool(whole.flags & END_STREAM))

    def _begin(self, number: int, headers: dict[bytes, bytes]) -> None:
        if number <= self._last or number % 2 == 0:
            raise ConnectionError("its streams are out of order")
        self._last = number
        if len(self._open) >= self.terms.streams:
            self.line.due += _reset(number, _REFUSED_STREAM)
            return
        timeout = headers.get(b"grpc-timeout")
        left_s = int(timeout[:-1][:9]) * _UNITS_S[timeout[-1:]] if timeout else math.inf
        stream = self._open[number] = Stream(self, number, headers[b":path"], left_s)
        self._idle_s, self._tasks[stream] = 0, asyncio.create_task(self._answer(stream))
        self._tasks[stream].add_done_callback(partial(self._forget, stream))

    def _forget(self, stream: Stream, _: object) -> None:
        del self._tasks[stream]
        if self._open.pop(stream.number, None):
            self.send(_reset(stream.number, _CANCEL))


def _reset(number: int, code: int) -> bytes:
    return frame(frames.RESET, 0, number, code.to_bytes(4))
