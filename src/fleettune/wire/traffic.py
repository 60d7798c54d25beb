"""The bytes that cross a device's link, as its kernel counts them."""

import socket
import struct
from dataclasses import dataclass

_TCP_INFO = struct.Struct("120x2Q2I")  # bytes acknowledged and received, segments out and in
_HEADER_BYTES = 52  # IPv4, and TCP with timestamps
_SEGMENT_BYTES = 1200
_HANDSHAKE_BYTES = 2500


class SocketMeter:
    """One connection's bytes. Where the kernel keeps no count, as under qemu-user, they are estimated."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection
        self.sent = self.received = 0
        """The bytes sent, as its owner counts them, before TLS."""

    def on_link(self) -> tuple[int, int]:
        """Up and down since it was opened, with TLS and the packets' headers."""
        up, down, out, into = self._counts()
        return up + _HEADER_BYTES * out, down + _HEADER_BYTES * into

    def delivered(self) -> int:
        """The bytes that have reached either end. What is only queued, or sent again and again, does not count."""
        return sum(self._counts()[:2])

    def _counts(self) -> tuple[int, ...]:
        info = self._connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
        if len(info) == _TCP_INFO.size:
            return _TCP_INFO.unpack(info)
        up, down = self.sent + _HANDSHAKE_BYTES, self.received + _HANDSHAKE_BYTES
        segments = (up + down) // _SEGMENT_BYTES  # each is acknowledged by one the other way
        return up, down, segments, segments


@dataclass
class Traffic:
    up: int = 0
    down: int = 0
    _reported: tuple[int, int] = (0, 0)

    def report(self) -> dict[str, int]:
        """What has crossed since the last report."""
        (up, down), self._reported = self._reported, (self.up, self.down)
        return {"bytes_up": self.up - up, "bytes_down": self.down - down}
