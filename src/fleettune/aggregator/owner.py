"""A cluster's owner: sums updates as the ledger saves them, and publishes a version at the end of each cycle.

Its sums are only a cache. Whenever the ledger disagrees with them, they are thrown away and rebuilt from the store.
"""

import asyncio
import logging
import math
from dataclasses import asdict, dataclass, field

import numpy as np

from fleettune.aggregator.clipping import clipping
from fleettune.aggregator.cycle import end_of_cycle
from fleettune.aggregator.intake import Intake
from fleettune.aggregator.merge import Merge, Merged
from fleettune.aggregator.updates import UpdateCache, in_turn
from fleettune.ledger import records
from fleettune.ledger.rules import Rejected
from fleettune.ledger.state import Saved, SavedReplica, Version
from fleettune.model.adapter import Adapter
from fleettune.model.recipe import leg_weight, outer_momentum
from fleettune.store.context import Context
from fleettune.store.errors import BlobMissing, StoreUnavailable
from fleettune.store.follower import Ledger
from fleettune.store.heads import Head, announce_head
from fleettune.store.labels import VERSION, Label
from fleettune.store.versions import read_version

log = logging.getLogger(__name__)

MISSING_RETRY_S = 10
ANNOUNCE_EVERY_S = 1.0


@dataclass
class Cycle:
    parent: int
    """The generation that it is merged into."""
    summed: dict[int, Saved] = field(default_factory=dict)
    weights: dict[int, float] = field(default_factory=dict)
    summed_until: float = 0.0


class Owner:
    def __init__(
        self, context: Context, ledger: Ledger, cache: UpdateCache, intake: Intake, name: str, term: int
    ) -> None:
        self._context = context
        self._ledger = ledger
        self._cache = cache
        self._intake = intake
        self._name = name
        self._cluster = ledger.state.clusters[name]
        self._term = term
        self._judge_again_at = self._announce_again_at = 0.0
        self._unreadable_until: dict[int, float] = {}

    async def run(self) -> None:
        """Ends with its term, whether or not it is cancelled."""
        while self._cluster.term == self._term:
            try:
                await self._merge_from(self._cluster.head)
            except StoreUnavailable as error:
                log.warning("cluster %s: starting the merge again: %s", self._name, error)
            await asyncio.sleep(0.1)

    async def _merge_from(self, head: Version) -> None:
        """Publishes version after version, until the head is one that this owner did not make."""
        ledger, merge = self._ledger, await self._load(head)
        cycle, holds_until = Cycle(head.generation), ledger.now()
        while self._cluster.head.generation == cycle.parent and self._cluster.term == self._term:
            sequence = ledger.state.sequence
            await self._announce(holds_until)
            await self._sum_pending(merge, cycle)
            if why := self._judge(cycle):
                if not await self._publish(merge, cycle, why):
                    return
                holds_until, self._announce_again_at = cycle.summed_until, 0.0
                cycle = Cycle(cycle.parent + 1)
            else:
                await asyncio.sleep(0.005)
                await ledger.changed(sequence, 0.05 if cycle.summed else 1.0)

    def _judge(self, cycle: Cycle) -> str | None:
        """Decides whether the cycle is over. That reads every leg, so it gets a twentieth of the time at most."""
        if (now := self._ledger.now()) < self._judge_again_at:
            return None
        why = end_of_cycle(self._ledger.state, self._name, cycle.summed.values(), now)
        self._judge_again_at = now + 20 * (self._ledger.now() - now)
        return why

    async def _announce(self, holds_until: float) -> None:
        state, cluster = self._ledger.state, self._cluster
        if (now := self._ledger.now()) >= self._announce_again_at and state.legs:
            self._announce_again_at = now + ANNOUNCE_EVERY_S
            width, replicas = self._context.base.config.width, cluster.concurrency.replicas
            peak_rate = self._context.recipe.peak(cluster.earlier_nights + 1, width, cluster.examples, replicas)
            schedule = peak_rate, state.progress(self._name, now), replicas / (cluster.examples or math.inf)
            await announce_head(
                self._context.store, Head(self._name, cluster.head, holds_until, cluster.cycle_ends, *schedule)
            )

    async def _load(self, head: Version) -> Merge:
        config = self._context.base.config
        return Merge(config, await read_version(self._context.store, config, self._context.recipe, head))

    async def _sum_pending(self, merge: Merge, cycle: Cycle) -> None:
        """Two passes, so that what was saved during the first is summed before the cycle is judged."""
        for _ in range(2):
            cycle.summed_until = now = self._ledger.now()
            waiting = [
                saved
                for saved in self._ledger.state.mergeable(self._cluster)
                if saved.number not in cycle.summed and self._unreadable_until.get(saved.number, 0) < now
            ]
            waiting.sort(key=self._cache.has, reverse=True)
            at_once = self._cache.capacity
            with self._intake.giving_way(len(waiting)):
                for first in range(0, len(waiting), at_once):
                    await self._sum(merge, waiting[first : first + at_once], cycle)

    async def _sum(self, merge: Merge, updates: list[Saved], cycle: Cycle) -> None:
        fetched = await asyncio.gather(*map(self._cache.take, updates), return_exceptions=True)
        readable = []
        for saved, change in zip(updates, fetched, strict=True):
            if isinstance(change, BlobMissing):
                log.warning("update u%d cannot be read, and waits for a later version", saved.number)
                self._unreadable_until[saved.number] = self._ledger.now() + MISSING_RETRY_S
            elif isinstance(change, BaseException):
                raise change
            else:
                readable.append((saved, change))

        def add_all() -> None:
            for saved, change in readable:
                merge.add(change, weight := _weight(saved, change, merge.version))
                cycle.summed[saved.number], cycle.weights[saved.number] = saved, weight

        await in_turn(add_all)

    async def _publish(self, merge: Merge, cycle: Cycle, why: str) -> bool:
        replicas = max(saved.concurrency.replicas for saved in cycle.summed.values())
        merged = await asyncio.to_thread(merge.finish, outer_momentum(replicas))
        blobs, label = self._context.store.blobs, str(Label(VERSION + self._name, cycle.parent + 1))
        weights, rank = await blobs.put(label, merged.version), self._context.recipe.version_rank
        verdict = await self._ledger.propose(
            records.Publish(
                self._name, self._term, cycle.parent, weights, rank, cycle.weights, _arithmetic(merged), merged.dropped
            )
        )
        if isinstance(verdict, Rejected):
            log.warning("cluster %s: a version was rejected: %s", self._name, verdict.why)
            return False
        log.info("cluster %s: generation %d holds %d updates: %s", self._name, cycle.parent + 1, len(cycle.summed), why)
        return True


def _weight(saved: Saved, change: Adapter, version: Adapter) -> float:
    """Replicas are averaged, and so are the legs that run at once."""
    if isinstance(saved, SavedReplica):
        return 1 / saved.concurrency.replicas
    assignment = saved.leg.assignment
    own_steps = math.ceil(saved.update.work.steps / (1 + assignment.plan.skips))
    clipped = clipping(change, version, assignment.rate, own_steps)
    return leg_weight(saved.concurrency.legs, saved.concurrency.replicas) * clipped


def _arithmetic(merged: Merged) -> records.Arithmetic:
    plain = {name: np.asarray(value, float).tolist() for name, value in asdict(merged.arithmetic).items()}
    return records.Arithmetic(**plain)
