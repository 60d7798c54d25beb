"""The bytes that cross a device's link, as its kernel counts them."""

import socket
import struct
from dataclasses import dataclass

_TCP_INFO = struct.Struct("120x2Q2I")  # bytes acknowledged and received, segments out and in
_HEADER_BYTES = 52  # IPv4, and TCP with timestamps


def socket_bytes(connection: socket.socket) -> tuple[int, int]:
    """Up and down since it was opened, with TLS and the packets' headers."""
    up, down, out, into = _counts(connection)
    return up + _HEADER_BYTES * out, down + _HEADER_BYTES * into


def delivered_bytes(connection: socket.socket) -> int:
    """The bytes that have reached either end. What is only queued, or sent again and again, does not count."""
    return sum(_counts(connection)[:2])


def _counts(connection: socket.socket) -> tuple[int, ...]:
    return _TCP_INFO.unpack(connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size))


@dataclass
class Traffic:
    up: int = 0
    down: int = 0
    _reported: tuple[int, int] = (0, 0)

    def report(self) -> dict[str, int]:
        """What has crossed since the last report."""
        (up, down), self._reported = self._reported, (self.up, self.down)
        return {"bytes_up": self.up - up, "bytes_down": self.down - down}
