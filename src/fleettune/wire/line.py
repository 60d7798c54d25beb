"""One caller's TLS connection, on the event loop. Nothing is read from it while it has not taken what it was sent.

The loop's own TLS transport cannot take over a hello that the lobby has read, and gives each connection 256 KB.
"""

import asyncio
import fcntl
import logging
import math
import ssl
import sys
import termios
import threading
import time
from collections.abc import Callable
from concurrent.futures import Executor
from contextlib import suppress
from typing import NamedTuple, Protocol

from fleettune.wire.frames import FRAME_BYTES
from fleettune.wire.lobby import Arrival

log = logging.getLogger(__name__)

HANDSHAKE_S = 30
_READ_BYTES = 256 << 10
_SLICE_BYTES = 32 << 10
"""TLS is fed no more at a time, since each connection's buffers stay as large as they have ever been."""
_threads = threading.local()


class Session(Protocol):
    """What is spoken on a line. Any `OSError` from it closes the line."""

    @property
    def is_busy(self) -> bool: ...
    def receive(self, data: memoryview) -> memoryview:
        """Returns the end that it cannot use yet, which it is given again. It may keep no view of the rest."""

    def note_sent(self) -> None: ...
    def note_second(self) -> None: ...
    def note_stopping(self) -> None: ...
    def note_closed(self) -> None: ...


class Port(NamedTuple):
    """What a server's lines have in common."""

    tls: ssl.SSLContext
    threads: Executor
    """For handshakes. On the loop, a crowd's would hold up every call and heartbeat for seconds."""
    begin: Callable[["Line"], Session]
    lines: set["Line"]


class Line:
    def __init__(
        self, port: Port, number: str, caller: Arrival, ended: Callable[[], None], answered: Callable[[], None]
    ) -> None:
        """It calls `answered` when it has first spoken, and `ended` once, when it has closed the socket."""
        self.number, self.answered_at, self.replied_at = number, math.inf, -math.inf
        self.session: Session | None = None
        self.due = bytearray()
        """What `send_due` is to send."""
        self._port, self._socket, self._ended, self._loop = port, caller.socket, ended, asyncio.get_running_loop()
        self._answered = answered
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = port.tls.wrap_bio(self._incoming, self._outgoing, server_side=True)
        self._unsent, self._unused = bytearray(), b""
        self._handshake_s = 0
        self._unwatch: Callable[[int], object] | None = None
        self._shake_hands(caller.hello)
        port.lines.add(self)

    @property
    def is_backed_up(self) -> bool:
        return bool(self._unsent)

    @property
    def is_delivering(self) -> bool:
        """Whether the kernel still holds bytes for the caller, which closing could lose."""
        return int.from_bytes(fcntl.ioctl(self._socket, termios.TIOCOUTQ, bytes(4)), sys.byteorder) > 0

    def send_due(self) -> None:
        self._attempt(self._send)

    def note_second(self) -> None:
        """Seconds are counted and not read from a clock, so that a server that was held up blames no caller."""
        if self.session:
            self._attempt(self.session.note_second)
            return
        self._handshake_s += 1
        if self._handshake_s > HANDSHAKE_S:
            self.close()

    def close(self) -> None:
        if self not in self._port.lines:
            return
        self._port.lines.remove(self)
        self._shaking.cancel()
        self._stop_watching()
        self._socket.close()
        session, self.session = self.session, None
        if session:
            session.note_closed()
        self._ended()

    def _attempt(self, action: Callable[[], None]) -> None:
        if self not in self._port.lines:
            return
        try:
            action()
        except OSError as error:
            log.debug("closed a line: %s", error)
            self.close()
        except Exception:
            log.exception("closed a line")
            self.close()

    def _shake_hands(self, data: bytes | memoryview) -> None:
        """Goes as far as it can with that, on a thread. Meanwhile the loop leaves this line's TLS alone."""
        self._stop_watching()
        self._incoming.write(data)
        self._shaking = self._loop.run_in_executor(self._port.threads, self._try_handshake)
        self._shaking.add_done_callback(lambda _: self._attempt(self._note_shaken))

    def _try_handshake(self) -> ssl.SSLError | None:
        try:
            self.tls.do_handshake()
        except ssl.SSLError as error:
            return error.with_traceback(None)
        return None

    def _note_shaken(self) -> None:
        if self.answered_at == math.inf:
            self.answered_at = time.monotonic()
            self._answered()
        error = self._shaking.result()
        self._send()  # also the alert that says why it failed
        if error is None:
            self.replied_at = time.monotonic()
            self.session = self._port.begin(self)
            self._decrypt(memoryview(b""))
        elif not isinstance(error, ssl.SSLWantReadError):
            raise ConnectionError(f"its handshake failed ({error})")

    def _read(self) -> None:
        piece = _buffer("encrypted", _READ_BYTES)
        try:
            size = self._socket.recv_into(piece)
        except BlockingIOError:
            return
        if not size:
            raise ConnectionError("the caller hung up")
        if self.session:
            self._decrypt(piece[:size])
        else:
            self._shake_hands(piece[:size])

    def _decrypt(self, data: memoryview) -> None:
        assert self.session
        plain, filled = _buffer("plain", _READ_BYTES + 2 * FRAME_BYTES), len(self._unused)
        plain[:filled] = self._unused
        for first in range(0, max(len(data), 1), _SLICE_BYTES):
            self._incoming.write(data[first : first + _SLICE_BYTES])
            with suppress(ssl.SSLWantReadError):
                while self._incoming.pending:
                    size = self.tls.read(len(plain) - filled, plain[filled:])
                    if not size:
                        raise ConnectionError("the caller hung up")
                    filled += size  # type: ignore[operator]
        self._unused = bytes(self.session.receive(plain[:filled]))
        self._send()

    def _send(self) -> None:
        due, self.due = memoryview(self.due), bytearray()
        for first in range(0, len(due), _SLICE_BYTES):
            self.tls.write(due[first : first + _SLICE_BYTES])
            self._unsent += self._outgoing.read()
        self._unsent += self._outgoing.read()
        if self._unsent:
            with suppress(BlockingIOError):
                del self._unsent[: self._socket.send(self._unsent)]
        if self._unsent:
            self._watch(self._loop.add_writer, self._loop.remove_writer, self._send)
            return
        self._watch(self._loop.add_reader, self._loop.remove_reader, self._read)
        if self.session:
            self.session.note_sent()

    def _watch(self, add: Callable[..., None], remove: Callable[[int], object], action: Callable[[], None]) -> None:
        if remove != self._unwatch:
            self._stop_watching()
            add(self._socket.fileno(), self._attempt, action)
            self._unwatch = remove

    def _stop_watching(self) -> None:
        if self._unwatch:
            self._unwatch(self._socket.fileno())
        self._unwatch = None


def _buffer(name: str, size: int) -> memoryview:
    """One that all this thread's lines share, so that it stays in the processor's cache."""
    if not hasattr(_threads, name):
        setattr(_threads, name, memoryview(bytearray(size)))
    return getattr(_threads, name)
