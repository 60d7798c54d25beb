"""Copies bytes both ways between two sockets, on the event loop. It holds one piece at most for each way."""

import asyncio
import math
import socket
import threading
import time
from collections.abc import Callable

_PIECE_BYTES = 256 << 10
_threads = threading.local()


class Splice:
    def __init__(
        self,
        outer: socket.socket,
        inner: socket.socket,
        first: bytes,
        ended: Callable[[], None],
        answered: Callable[[], None] = lambda: None,
    ) -> None:
        """`first` has been read from `outer` already. It calls `answered` when the inner end first speaks, and `ended`
        once, when it has closed both."""
        self._answered = answered
        self.answered_at = math.inf
        """When the inner end first spoke."""
        self.replied_at = -math.inf
        """When the outer end first spoke after that."""
        self._loop, self._outer, self._inner, self._ended = asyncio.get_running_loop(), outer, inner, ended
        self._piece = _threads.piece = getattr(_threads, "piece", None) or memoryview(bytearray(_PIECE_BYTES))
        self._loop.add_reader(inner.fileno(), self._read, inner, outer)
        self._loop.add_writer(inner.fileno(), self._resume, outer, inner, first)

    def close(self) -> None:
        if self._outer.fileno() >= 0:
            for end in self._outer, self._inner:
                self._loop.remove_reader(end.fileno())
                self._loop.remove_writer(end.fileno())
                end.close()
            ended, self._ended = self._ended, lambda: None
            ended()

    def _read(self, source: socket.socket, sink: socket.socket) -> None:
        try:
            size = source.recv_into(self._piece)
        except BlockingIOError:
            return
        except OSError:
            size = 0
        if source is self._inner and self.answered_at == math.inf:
            self.answered_at = time.monotonic()
            self._answered()
        elif source is self._outer and self.replied_at < self.answered_at < math.inf:
            self.replied_at = time.monotonic()
        if not size:
            self.close()
        elif rest := self._send(sink, self._piece[:size]):
            self._loop.remove_reader(source.fileno())
            self._loop.add_writer(sink.fileno(), self._resume, source, sink, rest)

    def _resume(self, source: socket.socket, sink: socket.socket, data: bytes) -> None:
        if rest := self._send(sink, data):
            self._loop.add_writer(sink.fileno(), self._resume, source, sink, rest)
        elif sink.fileno() >= 0:
            self._loop.remove_writer(sink.fileno())
            self._loop.add_reader(source.fileno(), self._read, source, sink)

    def _send(self, sink: socket.socket, data: bytes | memoryview) -> bytes:
        """Returns what there was no room for."""
        try:
            return bytes(data[sink.send(data) :])
        except BlockingIOError:
            return bytes(data)
        except OSError:
            self.close()
            return b""
