"""The devices that measure their losses at one split server, and those that wait for their turn to."""

import asyncio
import math
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field

from fleettune.split.worker.engines import EngineLost
from fleettune.store.errors import StoreUnavailable
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.refusals import Crowded, TryAgain

MOST_WAITING = 256
"""Each has one of the server's spare connections."""
HOLD_S = 20.0
"""A device that has waited so long asks for another ticket, which may be for a server with less to do."""
PATIENCE_S = 60.0


@dataclass
class EvaluationSession:
    """One device's evaluation of one version."""

    version: pb.FixedVersion
    ticket: pb.EvaluationTicket
    examples_left: int
    heard_at: float = math.inf
    has_waited: asyncio.Event = field(default_factory=asyncio.Event)
    """Is set once it has begun, or has lost its place in the queue."""

    @contextmanager
    def being_answered(self) -> Iterator[None]:
        """The time that this server takes is not the device's silence."""
        self.heard_at = math.inf
        try:
            yield
        except StoreUnavailable as error:
            raise TryAgain(f"the version cannot be read: {error}") from None
        except EngineLost:
            raise TryAgain("an engine was lost") from None
        finally:
            self.heard_at = time.monotonic()


class EvaluationQueue:
    """The oldest ticket goes first, so a voter that has measured one version goes straight on to its next."""

    def __init__(self, most_sessions: int, most_versions: Callable[[int], int]) -> None:
        """`most_versions` says how many versions of a rank there is memory for."""
        self._most_sessions, self._most_versions = most_sessions, most_versions
        self.sessions: dict[str, EvaluationSession] = {}
        self._waiting: dict[str, EvaluationSession] = {}

    async def begin(self, device: str, session: EvaluationSession) -> None:
        """Waits until the session has room, in place of the device's last. Raises `Crowded` if that is not soon."""
        if earlier := self._waiting.get(device):
            earlier.has_waited.set()
        self._waiting[device] = session
        self.end(device)
        if len(self._waiting) > MOST_WAITING:
            self._waiting.pop(self._in_order()[-1]).has_waited.set()
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(HOLD_S):
                    await session.has_waited.wait()
        finally:
            session.heard_at = time.monotonic()
            if self._waiting.get(device) is session:
                del self._waiting[device]
        if self.sessions.get(device) is not session:
            raise Crowded("too many devices are evaluating")

    def end(self, device: str) -> None:
        self.sessions.pop(device, None)
        self._let_in()

    def tidy(self, now: float) -> None:
        self.sessions = {name: each for name, each in self.sessions.items() if now < each.heard_at + PATIENCE_S}
        self._let_in()

    def _in_order(self) -> list[str]:
        return sorted(self._waiting, key=lambda device: self._waiting[device].ticket.expires_at)

    def _let_in(self) -> None:
        in_use = {each.version.weights for each in self.sessions.values()}
        for device in self._in_order():
            if len(self.sessions) >= self._most_sessions:
                return
            session = self._waiting[device]
            if session.version.weights in in_use or len(in_use) < self._most_versions(session.version.rank):
                in_use.add(session.version.weights)
                self.sessions[device] = self._waiting.pop(device)
                session.has_waited.set()
