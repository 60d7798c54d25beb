"""A server's port. It gives a bounded number of places, and when they are wanted, takes them from those who do no work.

gRPC can bound its connections, but not choose among them. So the server listens on a Unix socket of its own, and the
door splices each caller to that. It holds no key and decrypts nothing. It runs on the server's event loop, so a server
whose loop has hung shows no sign of life, and its callers go elsewhere. A split server answers devices without gRPC's
library, and is handed their sockets.
"""

import asyncio
import itertools
import math
import secrets
import socket
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Protocol

from fleettune.errors import UserError
from fleettune.wire.lobby import QUEUE_S, ROOM, Arrival, Lobby
from fleettune.wire.splice import Splice

FIRST_CALL_S = 3.0
"""How long a place is sure for a caller that has yet to be served, from the server's answer to its hello."""
LOOK_EVERY_S = 0.1
_TAKING_S = 0.5
"""A caller that has not called so long after its half of the handshake may never, and holds up no other."""
_ACCEPTS_AT_ONCE = 64
"""A flood must leave the event loop time for its other work."""
_KERNEL_QUEUE = 4096
_FEW_AT_ONCE, _FEW_ACCEPTS, _SHORT_KERNEL_QUEUE, _SHORT_OF_TIME_S = 4, 2, 16, 1.0
"""For a server that paces its callers: see journal/standing-backlog.md."""
_MOST_WASTED, _AFTER_WASTE_S = 16, 30.0
"""Handshakes run on other threads, so they can be too many to finish though the event loop is never late."""
_UNACKNOWLEDGED_MS = 120_000


class Passage(Protocol):
    """What becomes of a caller that is let in."""

    answered_at: float
    """When the server first spoke to it."""
    replied_at: float
    """When it sent the rest of its handshake, with which a device sends its first call."""

    def close(self) -> None: ...


@dataclass(eq=False)
class Guest:
    """A connection that has a place."""

    passage: Passage | None = None
    has_knocked: bool = False
    name: str = ""
    came_at: float = field(default_factory=time.monotonic)
    kept_until: float = 0.0
    calls: int = 0

    @contextmanager
    def being_served(self) -> Iterator[None]:
        self.calls += 1
        try:
            yield
        finally:
            self.calls -= 1


class Door:
    def __init__(
        self,
        places: int,
        has_business: Callable[[str], bool] = lambda name: False,
        lobby: int = ROOM,
        may_be_proxied: bool = False,
        knock: str = "",
        diverted_to: Callable[[bytes], tuple[str, int] | None] = lambda hello: None,
        free: Callable[[], int] | None = None,
        handshakes: float = math.inf,
    ) -> None:
        """A device that `has_business` here keeps its latest connection between calls, however long.

        That takes up no place, so the server must bound such devices itself. Nor does a caller that is `diverted_to`
        another server.

        `free` says how many more calls the server would take now. No more than that are given a handshake, which
        costs nearly as much as the call's work: the rest wait in the lobby. If such a server is short of processor
        time too, it leaves most of them to the kernel, so that no number of them can take its time.

        Without it, no more than so many `handshakes` wait for the server, to answer them or to take their first call.
        So callers come in only as fast as it serves them, however far away they are, and those that are in wait little.
        """
        self.inside = f"fleettune-{secrets.token_hex(8)}"
        """The abstract name on which the server is to listen."""
        self.answer: Callable[[str, Arrival, Callable[[], None], Callable[[], None]], Passage] | None = None
        """Takes the place of a splice to that name. It is given the caller's number, and a splice's callbacks."""
        self._places, self._has_business, self._diverted_to = places, has_business, diverted_to
        self._loop, self._numbers, self._lobby = (
            asyncio.get_running_loop(),
            itertools.count(),
            Lobby(self._let_in, lobby, may_be_proxied, knock),
        )
        self._guests: dict[str, Guest] = {}
        self._trusted: dict[str, Guest] = {}
        self._latest: dict[str, Guest] = {}
        """Each device's. Its other connections have no claim to a place."""
        self._on_business: set[str] = set()
        self._free, self._held_back_at, self._late_at, self._looked_at = free, -math.inf, -math.inf, math.inf
        self._yet_to_call: dict[str, Passage] = {}
        self._handshakes, self._unanswered = handshakes, set[str]()
        self._wasted, self._wasteful_at = 0, -math.inf
        """By how many the fleet's handshakes that led to no call have lately outnumbered those that did."""
        self._reported = self._kept_waiting = self._kept_before = 0

    def report_backlog(self) -> int:
        """How many of the fleet wait in the lobby, if the server's work has lately kept any there.

        The lobby can be empty for a moment while the kernel holds the rest. So a backlog that has been reported is
        over only when nobody has been kept waiting for two reports: a starved server may not look between two.
        """
        kept, self._kept_before = max(self._kept_waiting, self._kept_before), self._kept_waiting
        waiting = max(self._lobby.knocking, kept if self._reported else 0)
        self._reported, self._kept_waiting = waiting if time.monotonic() < self._held_back_at + QUEUE_S else 0, 0
        return self._reported

    def guest(self, peer: str, name: str) -> Guest:
        """The connection on which a device has called. `peer` is the other end of the server's own socket."""
        if (guest := self._guests.get(number := _number_of(peer))) is None:
            return Guest()
        if self._yet_to_call.pop(number, None):
            self._wasted = max(0, self._wasted - 1)
            self._go_on()
        if name:
            guest.name, self._latest[name] = name, guest
        return guest

    def trust(self, peer: str) -> None:
        """The caller has proved to be a server, and takes up no place."""
        if guest := self._guests.pop(number := _number_of(peer), None):
            self._trusted[number] = guest
            self._let_in()

    @contextmanager
    def open(self, listen: str) -> Iterator[None]:
        """Connections are left open at the end, for the server to finish its calls. Then call `close`."""
        with _listener(listen) as listener:
            self._look(listener)
            try:
                yield
            finally:
                self._timer.cancel()
                self._loop.remove_reader(listener.fileno())
                self._lobby.send_away(math.inf)

    def close(self) -> None:
        for guest in [*self._guests.values(), *self._trusted.values()]:
            if guest.passage:
                guest.passage.close()

    def _look(self, listener: socket.socket) -> None:
        self._timer = self._loop.call_later(LOOK_EVERY_S, self._look, listener)
        self._loop.add_reader(listener.fileno(), self._accept, listener)
        self._lobby.send_away(now := time.monotonic())
        if self._free:
            self._pace(listener, now)
        self._on_business = {*filter(self._has_business, self._latest)}
        self._let_in()
        if (wanted := self._lobby.queued) and not self._has_a_place:
            idle = [each for each in self._guests.values() if not self._has_claim(each, now)]
            for guest in sorted(idle, key=lambda each: each.kept_until)[:wanted]:
                if guest.passage:
                    guest.passage.close()

    def _pace(self, listener: socket.socket, now: float) -> None:
        is_wasteful = self._lobby.knocking and now < self._wasteful_at + _AFTER_WASTE_S
        if is_wasteful or now > self._looked_at + 1.5 * LOOK_EVERY_S:
            self._late_at = self._held_back_at = now
        self._looked_at = now
        listener.listen(_SHORT_KERNEL_QUEUE if self._is_short_of_time else _KERNEL_QUEUE)

    @property
    def _is_short_of_time(self) -> bool:
        return time.monotonic() < self._late_at + _SHORT_OF_TIME_S

    @property
    def _has_a_place(self) -> bool:
        return len(self._guests) < self._places + len(self._on_business)

    def _would_serve_another(self) -> bool:
        if self._free is None:
            return len(self._yet_to_call) < self._handshakes or self._waiting_for_the_server() < self._handshakes
        if (free := self._free()) <= 0:
            self._held_back_at = time.monotonic()
        most = min(free, _FEW_AT_ONCE) if self._is_short_of_time else free
        return len(self._yet_to_call) < most and len(self._unanswered) < _FEW_AT_ONCE

    def _waiting_for_the_server(self) -> int:
        """The new callers that wait for its half of the handshake, or for it to take their first call."""
        since = time.monotonic() - _TAKING_S
        return len(self._unanswered) + sum(each.replied_at > since for each in self._yet_to_call.values())

    def _has_claim(self, guest: Guest, now: float) -> bool:
        if guest.name and self._latest.get(guest.name) is not guest:
            return False
        is_new = guest.passage is not None and now < guest.passage.answered_at + FIRST_CALL_S
        return is_new or guest.calls > 0 or now < guest.kept_until or self._has_business(guest.name)

    def _accept(self, listener: socket.socket) -> None:
        if is_sparing := self._is_short_of_time and self._lobby.knocking:
            self._loop.remove_reader(listener.fileno())  # until the next look
        for _ in range(_FEW_ACCEPTS if is_sparing else _ACCEPTS_AT_ONCE):
            try:
                outer, (host, *_) = listener.accept()
            except (BlockingIOError, ConnectionError):
                return
            except OSError:  # out of files, until the next look
                self._loop.remove_reader(listener.fileno())
                return
            outer.setblocking(False)
            self._lobby.enter(Arrival(outer, host))

    def _let_in(self) -> None:
        while self._lobby.queued and self._has_a_place:
            if not self._would_serve_another():
                self._kept_waiting = max(self._kept_waiting, self._lobby.knocking)
                return
            has_knocked = self._lobby.knocking > 0
            caller, number = self._lobby.take(newest=self._is_short_of_time), str(next(self._numbers))
            if caller.has_hung_up():
                caller.socket.close()
                continue
            other = self._diverted_to(caller.hello)
            try:
                passage = self._pass_on(caller, number, other)
            except OSError:
                caller.socket.close()
            else:
                guests = self._trusted if other else self._guests
                guests[number] = Guest(passage, has_knocked)
                self._yet_to_call[number] = passage
                self._unanswered.add(number)

    def _pass_on(self, caller: Arrival, number: str, other: tuple[str, int] | None) -> Passage:
        left, answered = partial(self._left, number), partial(self._answered, number)
        if self.answer and not other:
            return self.answer(number, caller, left, answered)
        inner = _dial(other) if other else self._dial_inside(number)
        return Splice(caller.socket, inner, caller.hello, left, answered)

    def _dial_inside(self, number: str) -> socket.socket:
        inner = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        try:
            inner.bind(f"\0{self.inside}-{number}")
            inner.connect(f"\0{self.inside}")
        except OSError:
            inner.close()
            raise
        return inner

    def _answered(self, number: str) -> None:
        self._unanswered.discard(number)
        self._go_on()

    def _go_on(self) -> None:
        if self._free is None:  # a server that paces its callers takes more at its next look
            self._let_in()

    def _left(self, number: str) -> None:
        self._unanswered.discard(number)
        guest = self._guests.pop(number, None) or self._trusted.pop(number)
        if self._yet_to_call.pop(number, None) and guest.has_knocked and self._lobby.knocking:
            self._wasted += 1
            if self._wasted >= _MOST_WASTED:
                self._wasted, self._wasteful_at = 0, time.monotonic()
        if self._latest.get(guest.name) is guest:
            del self._latest[guest.name]
            self._on_business.discard(guest.name)
        self._let_in()


def _dial(address: tuple[str, int]) -> socket.socket:
    """It does not wait. A refusal shows at the first write."""
    inner = socket.socket(socket.AF_INET, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    inner.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    inner.connect_ex(address)
    return inner


def _number_of(peer: str) -> str:
    return peer.rpartition("-")[2]


def _listener(listen: str) -> socket.socket:
    """Its connections inherit its options. Every address means those of IPv6 too, where there are any."""
    host, _, port = listen.rpartition(":")
    is_dual = host in ("0.0.0.0", "[::]") and socket.has_dualstack_ipv6()
    host = "::" if is_dual else host.strip("[]")
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        listener = socket.create_server((host, int(port)), family=family, backlog=_KERNEL_QUEUE, dualstack_ipv6=is_dual)
    except OSError:
        raise UserError(f"cannot listen on {listen}: stop what is using that port, or choose another") from None
    listener.setblocking(False)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with suppress(OSError):
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, _UNACKNOWLEDGED_MS)
    return listener
