"""A server's address as a device knows it: `host:port`, or `route@host:port` for one behind a proxy.

The route travels in the TLS server name, as in `split-3.split.fleettune`. A proxy can read that in the clear.
"""

import os
import random
import select
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress

_timed_out_at: dict[str, float] = {}
"""When each last timed out, by IP address."""
_closed_at: dict[tuple[str, str], float] = {}
"""When a handshake last broke off, by the server's address and the IP address. A proxy may reach only some servers."""


def tls_name(address: str, role_name: str) -> str:
    """The server name to ask for. A server's certificate covers its role's name, and every route under that."""
    route, _, _ = address.rpartition("@")
    return f"{route}.{role_name}" if route else role_name


def has_a_proxy() -> bool:
    return any(map(os.environ.get, ("https_proxy", "HTTPS_PROXY")))


def by_seconds(timeout_s: float, on_quiet: Callable[[int], None]) -> Iterator[float]:
    """Parts a wait into seconds, with `on_quiet` told their number between two. It ends with `TimeoutError`."""
    until, seconds = time.monotonic() + timeout_s, 0
    while (left_s := until - time.monotonic()) > 1:
        yield 1.0
        on_quiet(seconds := seconds + 1)
    yield max(left_s, 0.001)
    raise TimeoutError("timed out")


def dial(address: str, timeout_s: float, on_quiet: Callable[[int], None] = lambda _: None) -> socket.socket:
    """Connects through `https_proxy`, or else to one of the host's IP addresses, giving each `timeout_s`.

    The order is random, so that devices spread over the proxies, except that the latest to fail comes last.
    """
    host, _, port = address.rpartition("@")[2].rpartition(":")
    if has_a_proxy():
        from fleettune.wire.tunnel import tunnel  # the HTTP library would cost every other device its memory

        if proxied := tunnel(host.strip("[]"), int(port), timeout_s):
            return proxied
    found = [str(each[4][0]) for each in socket.getaddrinfo(host.strip("[]"), None, type=socket.SOCK_STREAM)]
    random.shuffle(found)
    found.sort(key=lambda ip: max(_timed_out_at.get(ip, 0.0), _closed_at.get((address, ip), 0.0)), reverse=True)
    while True:
        try:
            return _connect(ip := found.pop(), int(port), by_seconds(timeout_s, on_quiet))
        except OSError as error:
            if isinstance(error, TimeoutError):
                note_timeout(ip)
            if not found:
                raise


def _connect(ip: str, port: int, waits_s: Iterator[float]) -> socket.socket:
    with ExitStack() as on_failure:
        line = on_failure.enter_context(socket.socket(socket.AF_INET6 if ":" in ip else socket.AF_INET))
        line.setblocking(False)
        with suppress(BlockingIOError):
            line.connect((ip, port))
        (ready := select.poll()).register(line, select.POLLOUT)
        while not ready.poll(1000 * next(waits_s)):
            pass
        if code := line.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            raise OSError(code, os.strerror(code))
        line.setblocking(True)
        on_failure.pop_all()
    return line


def note_closed(address: str, ip: str) -> None:
    """A proxy that cannot reach the server accepts the connection, and then closes it."""
    _closed_at[address, ip] = time.monotonic()


def note_timeout(ip: str) -> None:
    """A proxy that hangs still accepts connections, so only a caller can tell."""
    _timed_out_at[ip] = time.monotonic()
