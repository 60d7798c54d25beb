"""Who is alive, by heartbeats. Only a hint: a wrong belief here costs time, never a right answer."""

import asyncio
import math
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import NoReturn

import msgspec

from fleettune.ledger.records import ServerTerm, Terms
from fleettune.ledger.versioning import RULES, check_rules, version_of, with_version
from fleettune.store.client import Store
from fleettune.store.succession import replaced_subject

BEAT_S = 1.0
LATE_AFTER_S = 1.2
LOST_AFTER_S = 4.0
LEAST_PATIENCE_S = 2.2
"""A member whose beats have been punctual is silent once it has missed two."""
_GAP_HALF_LIFE_S = 300.0


class Sizes(msgspec.Struct, frozen=True, order=True):
    """The settings that bound what a device is told to send, and what a split server accepts."""

    token_limit: int
    batch: int

    def covers(self, other: "Sizes") -> bool:
        return self.token_limit >= other.token_limit and self.batch >= other.batch


class Member(msgspec.Struct, frozen=True, omit_defaults=True):
    role: str
    name: str
    address: str
    boot: int
    draining: bool = False
    refusals: dict[str, int] = {}
    """Refusals by reason, since this boot."""
    peer_address: str = ""
    """Where other servers reach a split server."""
    sizes: Sizes | None = None
    term: ServerTerm = ServerTerm()

    ledger_time: float = 0.0
    """From a coordinator, for split servers, which do not read the ledger."""
    terms: Terms | None = None
    """The ledger's, likewise. From a split server, its own."""
    revocations: int = 0
    """Likewise. A ticket that knows of fewer may be a revoked device's."""
    waiting: int = 0
    """The devices that a coordinator holds for a slot, or that queue at an aggregator because it is behind."""

    unreached: list[str] = []
    """From a coordinator: some split servers at which the devices that were sent there have not arrived."""
    evaluating: dict[str, tuple[int, int]] = {}
    """From a coordinator: for each cluster whose evaluation set it awaits, the answers marked and those in all."""
    why_not_open: str = ""
    """From a coordinator: see `coordinator/privacy.py`."""

    is_cut_off: bool = False
    """From an aggregator: it reaches no worker, or too few store nodes, so another should own its clusters."""
    unanswering: list[str] = []
    """From an aggregator: the split servers that beat, and did not answer its last call or are left out."""
    broken_links: list[tuple[int, int]] = []
    """From an aggregator: each holder that cannot reach another worker, and that worker."""
    failed_holders: list[int] = []
    """From an aggregator: the workers that have lately lost a replica."""
    no_room: str = ""
    """From an aggregator: the store's refusal, if it has lately had no room for a version."""
    lost_blobs: list[str] = []
    """From a reader of the ledger: some blobs that it needs, and of which the store has no sound copy."""

    worker: int = 0
    """From a split server: the boot of the worker that computes for it, and for the others on its machine."""
    cores: int = 1
    """The cores or GPUs that it has brought to that worker. Its `busy_s` is the mean of the worker's."""
    wants: int = 0
    """How many more legs it could use."""
    opened: list[int] = []
    """The legs that have lately begun there."""
    slots: int = 0
    slots_taken: int = 0
    budget_bytes: int = 0
    used_bytes: int = 0
    busy_s: float = 0.0
    is_stuck: bool = False
    """Its worker has no engine that is ready."""

    def accepts(self, sizes: Sizes | None) -> bool:
        """Whether this split server takes all that the devices of a coordinator with these sizes may send."""
        return self.sizes is None or sizes is None or self.sizes.covers(sizes)


_decode = msgspec.msgpack.Decoder(Member).decode


async def announce(store: Store, describe: Callable[[], Member]) -> NoReturn:
    while True:
        await beat(store, describe())
        await asyncio.sleep(BEAT_S)


async def beat(store: Store, member: Member) -> None:
    await store.bus.publish(f"members.{member.role}", with_version(msgspec.msgpack.encode(member)))


@dataclass
class _Rhythm:
    """When one member's beats have been heard. They come late if it is busy, or if the store or the listener is."""

    heard_at: float
    longest_gap_s: float = 0.0

    def hear(self, now: float) -> None:
        gap_s, self.heard_at = now - self.heard_at, now
        self.longest_gap_s *= math.pow(0.5, gap_s / _GAP_HALF_LIFE_S)
        if gap_s < 2 * LOST_AFTER_S:  # a longer one was an outage
            self.longest_gap_s = max(self.longest_gap_s, gap_s)

    def is_silent(self, now: float) -> bool:
        """Whether twice its longest recent gap has passed, within `LEAST_PATIENCE_S` and `LOST_AFTER_S`."""
        return now - self.heard_at > min(max(2 * self.longest_gap_s, LEAST_PATIENCE_S), LOST_AFTER_S)


class Roster:
    """The members of one role that have been heard lately, and that follow the same rules.

    Of two processes under one name, only the one with the later term is heard.
    """

    def __init__(self, terms: Terms | None = None) -> None:
        """With `terms`, a member that has others is not heard: it has missed a rebase."""
        self._terms = terms
        self._heard: dict[str, tuple[float, Member]] = {}
        self._rhythms: dict[str, _Rhythm] = {}
        """By address, of every member that there has been."""
        self._latest_rules = 0
        self._claims: dict[str, dict[int, ServerTerm]] = {}
        """For each name, the term of each boot that has had it and is not known to be replaced."""
        self._replaced: set[int] = set()

    @classmethod
    async def of(cls, store: Store, role: str, terms: Terms | None = None) -> "Roster":
        """It answers a replaced process's beats by telling it so, since that may never hear its successor."""
        roster, telling = cls(terms), set[asyncio.Task[None]]()

        def hear(data: bytes) -> None:
            if (boot := roster._hear(data)) is not None:
                telling.add(task := asyncio.create_task(store.bus.publish(replaced_subject(boot), b"")))
                task.add_done_callback(telling.discard)

        await store.bus.subscribe(f"members.{role}", hear)
        return roster

    def alive(self) -> list[Member]:
        """The live members, sorted by name so that all who hear the same members agree on their order."""
        since = time.monotonic() - LOST_AFTER_S
        self._heard = {name: heard for name, heard in self._heard.items() if heard[0] > since}
        return [self._heard[name][1] for name in sorted(self._heard)]

    def serving(self) -> list[Member]:
        return [member for member in self.alive() if not (member.draining or member.is_stuck)]

    def give_up_if_lost(self, peer_address: str) -> bool:
        """For a caller that finds a split server silent. Returns whether its heartbeats have stopped too.

        Then all the servers of its worker that are as silent count as lost, until they beat again.
        """
        called = [member for member in self.alive() if member.peer_address == peer_address]
        if not all(self.is_lost(member.address) for member in called):
            return False
        workers = {member.worker for member in called}
        for member in self.alive():
            if member.worker in workers and self.is_lost(member.address):
                del self._heard[member.name]
        return True

    def is_late(self, name: str) -> bool:
        """Whether a live member has missed a beat."""
        return self._heard[name][0] < time.monotonic() - LATE_AFTER_S

    def is_lost(self, address: str) -> bool:
        """Whether a member was heard at that address, and has fallen silent. For one who finds it silent too."""
        rhythm = self._rhythms.get(address)
        return rhythm is not None and rhythm.is_silent(time.monotonic())

    def ledger_time(self) -> float | None:
        now = time.monotonic()
        return max((member.ledger_time + now - heard_at for heard_at, member in self._heard.values()), default=None)

    def revocations(self) -> int:
        return max((member.revocations for member in self.alive()), default=0)

    def check_rules(self) -> None:
        """Compares rules with coordinators, for a server that does not read the ledger. They are heard once they do."""
        check_rules(self._latest_rules or RULES)

    async def keep_checking_rules(self) -> NoReturn:
        while True:
            self.check_rules()
            await asyncio.sleep(BEAT_S)

    def _hear(self, data: bytes) -> int | None:
        """Returns the member's boot if that has been replaced."""
        self._latest_rules = max(self._latest_rules, rules := version_of(data))
        if rules != RULES:
            return None
        member, now = _decode(data[1:]), time.monotonic()
        if member.boot in self._replaced:
            return member.boot
        if self._terms is None or member.terms in (None, self._terms):
            self._note_claim(member)
            heard_at, known = self._heard.get(member.name, (now, member))
            if member.term >= known.term or heard_at < now - LOST_AFTER_S:
                self._heard[member.name] = now, member
                self._rhythms.setdefault(member.address, _Rhythm(now)).hear(now)
        return None

    def _note_claim(self, member: Member) -> None:
        """Only a beat that follows its own replaces a process. One with a later term may have stopped for it."""
        claims = self._claims.get(member.name, {}) | {member.boot: member.term}
        self._replaced.update(boot for boot, term in claims.items() if term < member.term)
        self._claims[member.name] = {boot: term for boot, term in claims.items() if term >= member.term}
