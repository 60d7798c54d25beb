"""A cluster's owner: sums updates as the ledger saves them, and publishes a version at the end of each cycle.

Its sums are only a cache. Whenever the ledger disagrees with them, they are thrown away and rebuilt from the store.
"""

import asyncio
import logging
from collections.abc import Collection
from dataclasses import asdict

import numpy as np

from fleettune.aggregator.clipping import Work
from fleettune.aggregator.cycle import Cut, end_of_cycle
from fleettune.aggregator.halves import Shelf, in_turn
from fleettune.aggregator.intake import Intake
from fleettune.aggregator.merge import Merge, Merged
from fleettune.store.context import Context
from fleettune.store.errors import BlobMissing, StoreUnavailable
from fleettune.store.labels import VERSION, Label
from fleettune.store.ledger import records
from fleettune.store.ledger.replica import Ledger
from fleettune.store.ledger.rules import Rejected
from fleettune.store.ledger.state import Saved, Version
from fleettune.store.versions import read_version

log = logging.getLogger(__name__)

MISSING_RETRY_S = 10


class Owner:
    def __init__(self, context: Context, ledger: Ledger, shelf: Shelf, intake: Intake, name: str, term: int) -> None:
        self._context = context
        self._ledger = ledger
        self._shelf = shelf
        self._intake = intake
        self._name = name
        self._cluster = ledger.state.clusters[name]
        self._term = term
        self._judge_again_at = 0.0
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
        generation = head.generation
        summed: dict[int, Saved] = {}
        while self._cluster.head.generation == generation and self._cluster.term == self._term:
            sequence = ledger.state.sequence
            await self._sum_pending(merge, summed, generation)
            if cut := self._judge(summed.values()):
                if not await self._publish(merge, summed, generation, cut):
                    return
                generation, summed = generation + 1, {}
            else:
                await asyncio.sleep(0.005)
                await ledger.changed(sequence, 0.05 if summed else 1.0)

    def _judge(self, summed: Collection[Saved]) -> Cut | None:
        """It reads every leg, so it gets a twentieth of the time at most."""
        if (now := self._ledger.now()) < self._judge_again_at:
            return None
        cut = end_of_cycle(self._ledger.state, self._name, summed, self._intake.arriving, now)
        self._judge_again_at = now + 20 * (self._ledger.now() - now)
        return cut

    async def _load(self, head: Version) -> Merge:
        config, recipe = self._context.base.config, self._context.recipe
        return Merge(config, recipe, await read_version(self._context.store, config, recipe, head))

    async def _sum_pending(self, merge: Merge, summed: dict[int, Saved], generation: int) -> None:
        """Two passes, so that what was saved during the first is summed before the cycle is judged."""
        for _ in range(2):
            now = self._ledger.now()
            waiting = [
                saved
                for saved in self._ledger.state.mergeable(self._cluster)
                if saved.leg.number not in summed and self._unreadable_until.get(saved.leg.number, 0) < now
            ]
            waiting.sort(key=self._shelf.has, reverse=True)
            at_once = self._shelf.capacity
            with self._intake.giving_way(len(waiting)):
                for first in range(0, len(waiting), at_once):
                    await self._sum(merge, waiting[first : first + at_once], summed, generation)

    async def _sum(self, merge: Merge, updates: list[Saved], summed: dict[int, Saved], generation: int) -> None:
        fetched = await asyncio.gather(*map(self._shelf.take, updates), return_exceptions=True)
        readable = []
        for saved, halves in zip(updates, fetched, strict=True):
            if isinstance(halves, BlobMissing):
                log.warning("update %s cannot be read, and waits for a later version", saved.leg.update_id)
                self._unreadable_until[saved.leg.number] = self._ledger.now() + MISSING_RETRY_S
                continue
            if isinstance(halves, BaseException):
                raise halves
            seating, missed = saved.leg.seating, max(generation - saved.leg.version.generation, 0)
            rate = self._context.recipe.rate(seating.progress, night=1)
            readable.append((saved, halves, Work(seating.device, saved.update.work.answer_tokens, missed, rate)))

        def add_all() -> None:
            for _, halves, work in readable:
                merge.add(*halves, work)

        await in_turn(add_all)
        summed.update((saved.leg.number, saved) for saved, _, _ in readable)

    async def _publish(self, merge: Merge, summed: dict[int, Saved], parent: int, cut: Cut) -> bool:
        examples = sum(saved.update.work.examples for saved in summed.values())
        merged = await asyncio.to_thread(merge.finish, examples / max(self._cluster.trained, examples))
        blobs, label = self._context.store.blobs, str(Label(VERSION + self._name, parent + 1))
        weights = await blobs.put(label, merged.version)
        updates = dict(zip(summed, map(float, merged.weights), strict=True))
        rank = self._context.recipe.version_rank
        verdict = await self._ledger.propose(
            records.Publish(
                self._name,
                self._term,
                parent,
                weights,
                rank,
                updates,
                cut.through,
                _arithmetic(merged),
                float(merged.dropped),
            )
        )
        if isinstance(verdict, Rejected):
            log.warning("cluster %s: a version was rejected: %s", self._name, verdict.why)
            return False
        log.info("cluster %s: generation %d holds %d updates: %s", self._name, parent + 1, len(updates), cut.why)
        return True


def _arithmetic(merged: Merged) -> records.Arithmetic:
    plain = {name: np.asarray(value, float).tolist() for name, value in asdict(merged.arithmetic).items()}
    return records.Arithmetic(**plain)
