"""A TLS port on the event loop, with a limit on connections that holds before their handshakes.

The loop's own TLS transport cannot turn a caller away so early, and gives each connection a buffer of 256 KB.
"""

import asyncio
import logging
import socket
import ssl
from collections.abc import AsyncIterator, Callable
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import ExitStack, asynccontextmanager, suppress
from typing import Literal, Protocol

from fleettune.errors import UserError

log = logging.getLogger(__name__)

GRACE_S = 2
"""For the calls that are under way when a server stops."""
HANDSHAKE_THREADS = 4
"""On the loop, a crowd's handshakes would hold up every call and heartbeat for seconds."""
_RECORD_BYTES = 1 << 14
_RECORDS_A_TURN, _CALLERS_A_TURN, _BACKLOG = 16, 256, 1 << 16

Deed = Literal["read", "write"] | None


class Session(Protocol):
    """What is spoken on a line. Any `OSError` from it closes the line."""

    @property
    def is_busy(self) -> bool: ...
    def receive(self, data: bytes) -> None: ...
    def note_sent(self) -> None: ...
    def note_second(self) -> None: ...
    def note_closed(self) -> None: ...


class Line:
    """One caller's socket. Nothing is read from it while it has not taken what it was sent."""

    def __init__(
        self, tls: ssl.SSLSocket, begin: Callable[["Line"], Session], lines: set["Line"], threads: Executor
    ) -> None:
        self._socket, self._fd, self._begin, self._lines, self._threads = tls, tls.fileno(), begin, lines, threads
        self._loop = asyncio.get_running_loop()
        self._waiting_to: Deed = None
        """Neither while a thread has the socket."""
        self.session: Session | None = None
        self.due = bytearray()
        self.age_s = 0
        self.peer = ""
        """The common name in the caller's certificate, if it was asked for one."""
        lines.add(self)
        self._wait_to("read")

    def send_due(self) -> None:
        if self._waiting_to == "read":
            self._attempt(self._send)

    def note_second(self, handshake_s: float, life_s: float) -> None:
        self.age_s += 1
        if self.age_s > (life_s if self.session else handshake_s):
            self.close()
        elif self.session:
            self._attempt(self.session.note_second)

    def close(self) -> None:
        if self in self._lines:
            self._lines.remove(self)
            if self._waiting_to:
                self._wait_to(None)
                self._socket.close()
            session, self.session = self.session, None
            if session:
                session.note_closed()

    def _attempt(self, action: Callable[[], None]) -> None:
        if self not in self._lines:
            return
        try:
            action()
        except ssl.SSLWantReadError:
            self._wait_to("read")
        except ssl.SSLWantWriteError:
            self._wait_to("write")
        except Exception as error:
            log.log(logging.DEBUG if isinstance(error, OSError) else logging.ERROR, "closed a line", exc_info=True)
            self.close()

    def _shake_hands(self) -> Deed:
        """As far as it can without waiting, on a thread. Returns what it must wait for."""
        try:
            self._socket.do_handshake()
        except ssl.SSLWantReadError:
            return "read"
        except ssl.SSLWantWriteError:
            return "write"
        return None

    def _note_shaken(self, step: asyncio.Future[Deed]) -> None:
        if step.exception() or self not in self._lines:
            log.debug("a handshake failed: %s", step.exception())
            self.close()
            self._socket.close()
        elif deed := step.result():
            self._wait_to(deed)
        else:
            self._wait_to("read")
            self._attempt(self._greet)

    def _greet(self) -> None:
        subject: tuple = (self._socket.getpeercert() or {}).get("subject", ())  # type: ignore[assignment]
        self.peer = next((value for part in subject for key, value in part if key == "commonName"), "")
        self.session = self._begin(self)
        self._proceed()

    def _proceed(self) -> None:
        if self.session is None:
            self._wait_to(None)
            self._loop.run_in_executor(self._threads, self._shake_hands).add_done_callback(self._note_shaken)
            return
        self._send()
        self._wait_to("read")
        for _ in range(_RECORDS_A_TURN):
            if not (data := self._socket.recv(_RECORD_BYTES)):
                raise ConnectionError("the caller hung up")
            self.session.receive(data)
            self._send()
            if len(data) < _RECORD_BYTES:
                break

    def _send(self) -> None:
        if self.due and self.session:
            while self.due:
                del self.due[: self._socket.send(self.due)]
            self.session.note_sent()

    def _wait_to(self, deed: Deed) -> None:
        if deed != self._waiting_to:
            if self._waiting_to:
                (self._loop.remove_reader if self._waiting_to == "read" else self._loop.remove_writer)(self._fd)
            if deed:
                watch = self._loop.add_reader if deed == "read" else self._loop.add_writer
                watch(self._fd, self._attempt, self._proceed)
            self._waiting_to = deed


@asynccontextmanager
async def listening(
    address: str, tls: ssl.SSLContext, begin: Callable[[Line], Session], most: int, handshake_s: float, life_s: float
) -> AsyncIterator[None]:
    """Seconds are counted and not read from a clock, so that a server that was held up blames no caller."""
    loop, lines, threads = asyncio.get_running_loop(), set[Line](), ThreadPoolExecutor(HANDSHAKE_THREADS, "handshake")

    def accept(port: socket.socket) -> None:
        with suppress(OSError):  # nobody more is waiting, or the rest must wait for the next turn
            for _ in range(_CALLERS_A_TURN):
                with port.accept()[0] as plain:
                    if len(lines) < most:
                        plain.setblocking(False)
                        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                        plain.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
                        wrapped = tls.wrap_socket(plain, server_side=True, do_handshake_on_connect=False)
                        Line(wrapped, begin, lines, threads)

    async def count_seconds() -> None:
        while True:
            await asyncio.sleep(1)
            for line in list(lines):
                line.note_second(handshake_s, life_s)

    clock = asyncio.create_task(count_seconds())
    try:
        with ExitStack() as ports:
            for port in _bind(address):
                ports.enter_context(port).setblocking(False)
                loop.add_reader(port.fileno(), accept, port)
                ports.callback(loop.remove_reader, port.fileno())
            yield
    finally:
        clock.cancel()
        await _close_when_idle(lines)
        threads.shutdown(wait=False)


def _bind(address: str) -> list[socket.socket]:
    """Every IP address of the host that can be had. A wildcard covers both families, where there are two."""
    host, _, number = address.rpartition(":")
    host, ports = host.strip("[]"), []
    if is_wildcard := host in ("0.0.0.0", "::"):
        host = "::" if socket.has_dualstack_ipv6() else "0.0.0.0"
    with suppress(OSError):
        for family, *_, where in set(socket.getaddrinfo(host, int(number), type=socket.SOCK_STREAM)):
            with suppress(OSError):
                both = is_wildcard and family == socket.AF_INET6
                ports.append(socket.create_server(where, family=family, backlog=_BACKLOG, dualstack_ipv6=both))
    if not ports:
        raise UserError(f"cannot listen on {address}: stop what is using that port, or choose another")
    return ports


async def _close_when_idle(lines: set[Line]) -> None:
    try:
        for _ in range(GRACE_S * 100):
            for line in [line for line in lines if not (line.session and line.session.is_busy)]:
                line.close()
            if not lines:
                break
            await asyncio.sleep(0.01)
    finally:
        for line in list(lines):
            line.close()
