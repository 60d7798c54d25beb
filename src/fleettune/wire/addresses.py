"""A server's address as a device knows it: `host:port`, or `route@host:port` for one behind a proxy.

The route travels in the TLS server name, as in `split-3.split.fleettune`. A proxy can read that in the clear.
"""

import os
import random
import socket
import time

_timed_out_at: dict[str, float] = {}
"""When each last timed out, by IP address."""


def tls_name(address: str, role_name: str) -> str:
    """The server name to ask for. A server's certificate covers its role's name, and every route under that."""
    route, _, _ = address.rpartition("@")
    return f"{route}.{role_name}" if route else role_name


def has_a_proxy() -> bool:
    return any(map(os.environ.get, ("https_proxy", "HTTPS_PROXY")))


def dial(address: str, timeout_s: float) -> socket.socket:
    """Connects through `https_proxy`, or else to one of the host's IP addresses, giving each `timeout_s`.

    The order is random, so that devices spread over the proxies, except that the latest to time out comes last.
    """
    host, _, port = address.rpartition("@")[2].rpartition(":")
    if has_a_proxy():
        from fleettune.wire.tunnel import tunnel  # the HTTP library would cost every other device its memory

        if proxied := tunnel(host.strip("[]"), int(port), timeout_s):
            return proxied
    found = [str(each[4][0]) for each in socket.getaddrinfo(host.strip("[]"), None, type=socket.SOCK_STREAM)]
    random.shuffle(found)
    found.sort(key=lambda ip: _timed_out_at.get(ip, 0.0), reverse=True)
    while True:
        try:
            return socket.create_connection((ip := found.pop(), int(port)), timeout_s)
        except OSError as error:
            if isinstance(error, TimeoutError):
                note_timeout(ip)
            if not found:
                raise


def note_timeout(ip: str) -> None:
    """A proxy that hangs still accepts connections, so only a caller can tell."""
    _timed_out_at[ip] = time.monotonic()
