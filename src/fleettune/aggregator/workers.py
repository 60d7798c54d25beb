"""The workers as an aggregator knows them: which answer it, and which it does without since they cannot reach another.

All of this only says where work goes. What a step holds is decided by the sums themselves.
"""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field
from typing import NoReturn

from fleettune.store.presence import BEAT_S, Member, Roster
from fleettune.wire.steps import Callee
from fleettune.wire.tree import CUT_OFF_S, Tree

log = logging.getLogger(__name__)

SHUNNED_S = 60.0
"""For so long after a split server, a holder or a link has failed, others are preferred."""
SLOW_LINK_S = 600.0
"""A link that was too slow is done without for so long. Only real work can try it again, which holds up a step."""
LEAST_FAILURES = 3
"""The first may be that of a server in between, which the next call goes round."""

Link = tuple[int, int]
"""The boots of a holder, and of a worker that it calls."""


@dataclass
class _Failing:
    """A link's failures since a real order last crossed it."""

    since: float
    last_at: float = 0.0
    count: int = 0

    @property
    def is_broken(self) -> bool:
        return self.count >= LEAST_FAILURES and self.last_at > self.since + CUT_OFF_S


def to_leave_out(broken: Iterable[Link], cores: Mapping[int, int]) -> set[int]:
    """One end of each link between two of these workers: the end with most such links, and then the smaller.

    Aggregators that know of the same links choose the same ends, and some worker is always left.
    """
    links, out = {frozenset(link) for link in broken if all(end in cores for end in link)}, set[int]()
    while ends := Counter(end for link in links if out.isdisjoint(link) for end in link):
        out.add(max((count, -cores[end], end) for end, count in ends.items())[-1])
    return out


@dataclass
class Workers:
    """The split servers that are alive, and the way to call them."""

    roster: Roster
    tree: Tree
    is_store_in_reach: Callable[[], bool] = lambda: True
    aggregators: Roster = field(default_factory=Roster)

    def __post_init__(self) -> None:
        self.left_out: set[int] = set()
        """The workers that get no work, so that no step needs a broken link."""
        self._failing: dict[Link, _Failing] = {}
        self._slow_until: dict[Link, float] = {}
        self._lost_at: dict[int, float] = {}

    def unanswering(self) -> list[Member]:
        """Those that do not answer this aggregator, and those of the workers that are left out."""
        failed = self.tree.failed_at
        return [each for each in self.roster.alive() if each.name in failed or each.worker in self.left_out]

    def broken_links(self) -> list[Link]:
        """Those that keep failing, and those that are too slow."""
        self._slow_until = {link: until for link, until in self._slow_until.items() if time.monotonic() < until}
        return sorted({*self._slow_until, *(link for link, failing in self._failing.items() if failing.is_broken)})

    def failed_holders(self) -> list[int]:
        """Those that have lately lost a replica."""
        self._lost_at = {holder: at for holder, at in self._lost_at.items() if time.monotonic() < at + SHUNNED_S}
        return [*self._lost_at]

    def fit_to_hold(self) -> list[Member]:
        """Draining servers hold only if no other can, since the legs that they wait for cannot close without."""
        serving = self.roster.serving() or [each for each in self.roster.alive() if not each.is_stuck]
        failed = self.failed_holders()
        linked = [each for each in serving if each.worker not in self.left_out] or serving
        return [each for each in linked if not (self.failed_at(each) or each.worker in failed)] or linked

    def failed_at(self, server: Member) -> float:
        """0 unless it has lately failed to answer."""
        failed_at = self.tree.failed_at.get(server.name, 0.0)
        return failed_at if time.monotonic() < failed_at + SHUNNED_S else 0.0

    def note_lost(self, holder: int) -> None:
        self._lost_at[holder] = time.monotonic()

    def note_slow(self, links: Iterable[Link]) -> None:
        self._slow_until |= dict.fromkeys(links, time.monotonic() + SLOW_LINK_S)

    def note_calls(self, holder: int, reached: Collection[int], unreached: Collection[int], began: float) -> None:
        """What came of an order that the holder was then given to pass on to other workers."""
        for worker in reached:
            self._failing.pop((holder, worker), None)
        for worker in unreached:
            failing = self._failing.setdefault((holder, worker), _Failing(began))
            failing.last_at, failing.count = time.monotonic(), failing.count + 1

    async def keep_probing(self) -> NoReturn:
        while True:
            await asyncio.gather(asyncio.sleep(BEAT_S), self.probe())

    async def probe(self) -> None:
        """What has failed is sent no devices, so no step would find out that it is back.

        A link is tried from its first failure on, so that steps need not wait out all that it takes to call it broken.
        A link counts only while both its ends answer this aggregator. Otherwise the fault is that end's.
        """
        since = time.monotonic() - SHUNNED_S
        self._failing = {link: each for link, each in self._failing.items() if each.last_at > since}
        own = sorted(self._failing)
        links = {*self.broken_links(), *(link for peer in self.aggregators.alive() for link in peer.broken_links)}
        ends = {end for link in (*own, *links) for end in link}
        doubted = [each for each in self.roster.alive() if each.name in self.tree.failed_at or each.worker in ends]
        replies = await asyncio.gather(*(self.tree.probe(each.name, each.peer_address) for each in doubted))
        able = {
            each.worker: each
            for each, reply in zip(doubted, replies, strict=True)
            if reply and not (each.draining or each.is_stuck)
        }
        cores = dict.fromkeys(able, 0)
        for each in (each for each in doubted if each.worker in able):
            cores[each.worker] += each.cores
        before, self.left_out = self.left_out, to_leave_out(links, cores)
        for worker in self.left_out - before:
            log.warning("%s's worker gets no work, since its link to another is broken or too slow", able[worker].name)
        await asyncio.gather(*(self._try_link(able[x], able[y]) for x, y in own if x in able and y in able))

    async def _try_link(self, holder: Member, other: Member) -> None:
        """A link stays broken until it has not failed for a while, since one that carries a probe may carry no more."""
        outcome = await self.tree.probe(holder.name, holder.peer_address, Callee(other.name, other.peer_address, []))
        if outcome and outcome.unreached:
            self.note_calls(holder.worker, reached=(), unreached=[other.worker], began=time.monotonic())
