"""Where a connection waits, at the cost of a bare socket, until it has said hello and a server has a place for it.

Addresses take turns. So one that holds a thousand sockets delays another by one place, and one that many honest
devices share still gets every place that nobody else wants. A hello that has the fleet's knock goes before all
that have not, so a stranger gains nothing by being at the devices' address, or by claiming many.
"""

import asyncio
import ipaddress
import socket
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import lru_cache

ROOM = 1024
"""For those that have yet to say hello, and again for those that have, with the knock and without."""
HELLO_S = 10.0
QUEUE_S = 5.0
"""Less than a device waits for a handshake, so that it takes the server for crowded and not for dead."""
_LONGEST_HELLO = 8192
_HANDSHAKE_RECORD, _RECORD_HEAD, _MESSAGE_HEAD = 0x16, 5, 4


@dataclass(eq=False)
class Arrival:
    socket: socket.socket
    host: str
    hello: bytes = b""
    since: float = field(default_factory=time.monotonic)

    def has_hung_up(self) -> bool:
        try:
            return not self.socket.recv(1, socket.MSG_PEEK)
        except OSError as error:
            return not isinstance(error, BlockingIOError)


class _Turns:
    """Callers who have said hello."""

    def __init__(self, room: int) -> None:
        self._room, self.queued = room, 0
        self._queues: dict[str, list[Arrival]] = {}
        """By address, the next in turn first."""

    def add(self, caller: Arrival, address: str) -> None:
        if not self._make_room(address):
            return caller.socket.close()
        caller.since = time.monotonic()
        self._queues.setdefault(address, []).append(caller)
        self.queued += 1

    def take(self, newest: bool) -> Arrival:
        rest = self._queues.pop(address := next(iter(self._queues)))
        caller = rest.pop(-1 if newest else 0)
        if rest:
            self._queues[address] = rest
        self.queued -= 1
        return caller

    def send_away(self, now: float) -> None:
        for address, queue in list(self._queues.items()):
            while queue and now > queue[0].since + QUEUE_S:
                queue.pop(0).socket.close()
                self.queued -= 1
            if not queue:
                del self._queues[address]

    def _make_room(self, address: str) -> bool:
        """In a full lobby, the address with the most callers gives up its latest to one with fewer."""
        own = len(self._queues.get(address, ()))
        if self.queued < self._room * (1 if own else 2):
            return True
        if len(longest := max(self._queues.values(), key=len)) <= own + 1:
            return False
        longest.pop().socket.close()
        self.queued -= 1
        return True


class Lobby:
    def __init__(self, on_hello: Callable[[], None], room: int, may_be_proxied: bool, knock: str = "") -> None:
        self._room, self._may_be_proxied, self._knock = room, may_be_proxied, knock.encode()
        self._loop, self._on_hello = asyncio.get_running_loop(), on_hello
        self._silent: dict[Arrival, None] = {}
        self._fleet, self._others = _Turns(room), _Turns(room)

    @property
    def queued(self) -> int:
        return self._fleet.queued + self._others.queued

    @property
    def knocking(self) -> int:
        return self._fleet.queued

    def enter(self, caller: Arrival) -> None:
        """In a flood, its hello has come by the time that it is accepted, and the event loop need never watch it."""
        if self._hear(caller):
            return
        if len(self._silent) >= self._room:
            self._stop_hearing(next(iter(self._silent))).socket.close()
        self._silent[caller] = None
        self._loop.add_reader(caller.socket.fileno(), self._hear, caller)

    def take(self, newest: bool = False) -> Arrival:
        """Of the address whose turn it is. Its `newest` has the most patience left for a slow handshake."""
        return (self._fleet if self._fleet.queued else self._others).take(newest)

    def send_away(self, now: float) -> None:
        """Closes those that have waited too long."""
        for caller in [each for each in self._silent if now > each.since + HELLO_S]:
            self._stop_hearing(caller).socket.close()
        self._fleet.send_away(now)
        self._others.send_away(now)

    def _hear(self, caller: Arrival) -> bool:
        """Returns whether it has heard enough to queue the caller or to close it."""
        try:
            data = caller.socket.recv(_LONGEST_HELLO)
            caller.hello += data
            if data and not _has_said_hello(caller, self._may_be_proxied):
                return False
            address = _address_of(caller.host)
        except BlockingIOError:
            return False
        except (OSError, ValueError):
            data = b""
        if caller in self._silent:
            self._stop_hearing(caller)
        if data:
            (self._fleet if self._knock in caller.hello else self._others).add(caller, address)
            self._on_hello()
        else:
            caller.socket.close()
        return True

    def _stop_hearing(self, caller: Arrival) -> Arrival:
        del self._silent[caller]
        self._loop.remove_reader(caller.socket.fileno())
        return caller


def _has_said_hello(caller: Arrival, may_be_proxied: bool) -> bool:
    """Whether TLS's first message is all there, so that the server must answer it. `ValueError` if it never will be.

    A proxy may first say whose connection it is. That is believed only where there is one, and from a private address.
    """
    if caller.hello.startswith(b"PROXY ") and b"\r\n" in caller.hello:
        line, _, caller.hello = caller.hello.partition(b"\r\n")
        if may_be_proxied and len(words := line.decode().split()) > 2 and not _ip(caller.host).is_global:
            caller.host = words[2]
    hello = caller.hello
    if len(hello) < _RECORD_HEAD + _MESSAGE_HEAD or (hello.startswith(b"PROXY ") and len(hello) < _LONGEST_HELLO):
        return False
    record, message = int.from_bytes(hello[3:5]), int.from_bytes(hello[6:9])
    if hello[0] != _HANDSHAKE_RECORD or not _MESSAGE_HEAD + message == record < _LONGEST_HELLO:
        raise ValueError("not the start of a TLS handshake")
    return len(hello) >= _RECORD_HEAD + record


@lru_cache(ROOM)
def _address_of(host: str) -> str:
    """One subscriber has a whole IPv6 network."""
    return _ip(host).packed[:8].hex()


def _ip(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address:
    return ipaddress.ip_address(host.removeprefix("::ffff:") if "." in host else host)
