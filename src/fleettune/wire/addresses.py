"""A server's address as a device knows it: `host:port`, or `route@host:port` for one behind a proxy.

The route travels in the TLS server name, as in `split-3.split.fleettune`. A proxy can read that in the clear.
"""

import random
import socket


def tls_name(address: str, role_name: str) -> str:
    """The server name to ask for. A server's certificate covers its role's name, and every route under that."""
    route, _, _ = address.rpartition("@")
    return f"{route}.{role_name}" if route else role_name


def dial(address: str, timeout_s: float) -> socket.socket:
    """Connects to one of the host's IP addresses, giving each `timeout_s`.

    They are tried in random order, so that devices spread over the proxies and get past one that hangs.
    """
    host, _, port = address.rpartition("@")[2].rpartition(":")
    found = [str(each[4][0]) for each in socket.getaddrinfo(host.strip("[]"), None, type=socket.SOCK_STREAM)]
    random.shuffle(found)
    while True:
        try:
            return socket.create_connection((found.pop(), int(port)), timeout_s)
        except OSError:
            if not found:
                raise
