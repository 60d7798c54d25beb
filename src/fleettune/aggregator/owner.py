"""A cluster's owner: runs its replica, stacks its devices' updates, and publishes both as version after version.

All that it holds is a cache. Whenever the ledger disagrees with it, it begins again from the cluster's head.
"""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Mapping, Sequence
from contextlib import nullcontext
from dataclasses import dataclass, field
from functools import partial

import numpy as np

from fleettune.aggregator import saved_replica
from fleettune.aggregator.cadence import Cadence
from fleettune.aggregator.holders import Workers
from fleettune.aggregator.intake import MAX_WAITING, Intake
from fleettune.aggregator.merge import Merge
from fleettune.aggregator.stepper import Snapshot, Stepper
from fleettune.aggregator.updates import UpdateCache, in_turn
from fleettune.ledger import records
from fleettune.ledger.state import Saved, State
from fleettune.model.adapter import VERSION_CODEC, of_layers, pack, unpack, widened
from fleettune.model.heap import return_freed_memory
from fleettune.model.muon import Muon
from fleettune.model.private_replica import PrivateReplica
from fleettune.model.probe import probe
from fleettune.model.replica import Replica
from fleettune.store.context import Context, running
from fleettune.store.errors import BlobMissing, StoreFull, StoreUnavailable
from fleettune.store.follower import Ledger
from fleettune.store.labels import VERSION, Label
from fleettune.store.receipts import Wait
from fleettune.store.versions import read_version, write_version

log = logging.getLogger(__name__)

MISSING_RETRY_S = 10
RETRY_S = 0.2
STACKING_S = 1.0
"""The longest that a backlog of updates holds up a version."""
SPARE_PLACES = 8
"""Intake keeps these however far behind the owner is, since it may have no peer to send updates on to."""


def choose_owners(state: State, aggregators: Sequence[str]) -> dict[str, str]:
    """Each cluster's owner: its present one while that is alive, otherwise the aggregator with the fewest clusters."""
    clusters = {name: cluster for name, cluster in state.clusters.items() if cluster.pending or not cluster.ended}
    owners = {
        name: cluster.owner for name, cluster in clusters.items() if cluster.owner and cluster.owner in aggregators
    }
    for name in clusters:
        if aggregators and name not in owners:
            owned = Counter(owners.values())
            owners[name] = min(aggregators, key=lambda aggregator: owned[aggregator])
    return owners


@dataclass
class Draft:
    """The next version, in the making."""

    parent: int
    """The generation that it follows."""
    merge: Merge
    replica: Replica
    stepper: Stepper
    upper_probe: np.ndarray
    """The probe of the parent's layers above the cut."""
    night: saved_replica.Night
    inherited: set[int]
    """The updates that were saved before its replica began. They may have waited long already."""
    weights: dict[int, float] = field(default_factory=dict)
    """The weight of each update stacked so far."""


class Owner:
    def __init__(
        self,
        context: Context,
        ledger: Ledger,
        cache: UpdateCache,
        intake: Intake,
        workers: Workers,
        name: str,
        term: int,
        cadence: Cadence,
        waiting: Mapping[int, Wait],
    ) -> None:
        self._cadence, self._waiting = cadence, waiting
        self._context, self._ledger, self._cache, self._intake, self._workers = context, ledger, cache, intake, workers
        self._name, self._cluster, self._term = name, ledger.state.clusters[name], term
        self._upper = range(context.recipe.cut, context.base.config.layers)
        self.stepper: Stepper | None = None
        """That of its present replica."""
        self._unreadable_until: dict[int, float] = {}
        self._optimizers: dict[int, Muon] = {}
        """The merge's, by the head's lineage. It outlasts a round, and is never stored."""

    async def run(self) -> None:
        """Ends with its term, whether or not it is cancelled."""
        state = self._ledger.state
        while self._cluster.term == self._term:
            head = self._cluster.head
            try:
                if state.is_unfinished(self._cluster) or (state.round.open and not self._cluster.ended):
                    await self._publish_from_head()
                    return_freed_memory()  # or the gaps that each old replica leaves in the heap would add up
            except StoreUnavailable as error:
                log.warning("cluster %s: beginning again: %s", self._name, error)
                if isinstance(error, BlobMissing):
                    await asyncio.sleep(MISSING_RETRY_S if self._cluster.head == head else 0)
            self.stepper = None
            await asyncio.sleep(0.05)

    async def _publish_from_head(self) -> None:
        """Publishes version after version, until the head is one that it did not make, or the round opens or closes."""
        await self._ledger.propose(records.Tick())  # so that this replica's number is above every earlier one's
        state, cluster, night = self._ledger.state, self._cluster, self._ledger.state.round.number
        began_in, draft = (night, state.round.open, cluster.ended, self._term), await self._load()
        return_freed_memory()  # what loading has freed, since a cluster may never have another version

        def is_current() -> bool:
            is_same_round = (state.round.number, state.round.open, cluster.ended, cluster.term) == began_in
            return is_same_round and cluster.head.generation == draft.parent and not draft.stepper.is_lost

        is_training, self.stepper = state.round.open and not cluster.ended, draft.stepper
        async with running(draft.stepper.run()) if is_training else nullcontext():
            while is_current() and (is_training or state.is_unfinished(cluster)):
                has_stacked_all = await self._stack_pending(draft)
                is_moving = draft.stepper.holders.are_leaving
                if self._is_due(draft, is_training and not is_moving, has_stacked_all or is_moving) and is_current():
                    if not await self._publish(draft, await draft.stepper.snapshot()):
                        break
                    if not self._waiting:  # faulting the pages in again would double the next version's time
                        return_freed_memory()
                if is_moving:
                    break
                await asyncio.sleep(0.05)
        if draft.stepper.is_lost:
            log.warning("cluster %s: beginning again, since a worker that held its layers is lost", self._name)
        if is_training and state.round.merging_in > night:
            await draft.stepper.end_legs(night)

    async def _load(self) -> Draft:
        """The weights always come from the store, so that no step outlives a version that was not published."""
        context, head, state = self._context, self._cluster.head, self._ledger.state
        config, recipe, number = context.base.config, context.recipe, state.number
        night, inherited = saved_replica.Night(self._name, state.round.number), {*self._cluster.pending}
        version = await read_version(context.store, config, recipe, head)
        version = await asyncio.to_thread(widened, version, config, recipe.version_rank)
        kind = partial(PrivateReplica, deviation=context.guarantee.deviation) if context.guarantee else Replica
        replica = await asyncio.to_thread(kind, config, version, recipe.cut, head.tokens, recipe.rate)
        merge = await asyncio.to_thread(Merge, config, of_layers(version, range(recipe.cut)))
        await saved_replica.resume(replica, context.store, head, night)
        merge.optimizer = self._optimizers.get(head.lineage, merge.optimizer)
        self._optimizers = {head.lineage: merge.optimizer}

        def prepare() -> Draft:
            stepper = Stepper(state, self._name, number, replica, self._workers)
            upper_probe = probe(of_layers(version, self._upper))
            return Draft(head.generation, merge, replica, stepper, upper_probe, night, inherited)

        self._cadence.begin(time.monotonic(), replica.parameters.nbytes)  # weights and lead have half as many bits
        return await asyncio.to_thread(prepare)

    def _is_due(self, draft: Draft, is_training: bool, has_stacked_all: bool) -> bool:
        """Once nothing trains, the night's last version comes as soon as it can have every update."""
        now, stepper = time.monotonic(), draft.stepper
        if not (stepper.unstored_legs or draft.weights):
            return False
        if not is_training:
            return has_stacked_all or self._cadence.is_overdue(now)
        if not draft.inherited.isdisjoint(draft.weights):
            return True
        waiting, steps = stepper.count_waiting(self._waiting), stepper.unstored_steps
        return self._cadence.is_due(now, stepped=stepper.unstored_legs, waiting=waiting, steps=steps)

    async def _stack_pending(self, draft: Draft) -> bool:
        """Returns whether it has got through them all."""
        now, at_once = self._ledger.now(), self._cache.capacity
        waiting = [
            saved
            for saved in self._ledger.state.mergeable(self._cluster)
            if saved.number not in draft.weights and self._unreadable_until.get(saved.number, 0) < now
        ]
        waiting.sort(key=self._cache.has, reverse=True)
        until = time.monotonic() + STACKING_S
        with self._intake.giving_way(min(len(waiting), MAX_WAITING - SPARE_PLACES)):
            for first in range(0, len(waiting), at_once):
                await self._stack(draft, waiting[first : first + at_once])
                if time.monotonic() > until:
                    return first + at_once >= len(waiting)
        return True

    async def _stack(self, draft: Draft, updates: list[Saved]) -> None:
        """An update that cannot be read now waits for a later version. Meanwhile the replica goes on."""
        fetched = await asyncio.gather(*map(self._cache.take, updates), return_exceptions=True)
        readable = []
        for saved, change in zip(updates, fetched, strict=True):
            if isinstance(change, StoreUnavailable):
                log.warning("update u%d cannot be read, and waits for a later version", saved.number)
                wait_s = MISSING_RETRY_S if isinstance(change, BlobMissing) else RETRY_S
                self._unreadable_until[saved.number] = self._ledger.now() + wait_s
            elif isinstance(change, BaseException):
                raise change
            else:
                readable.append((saved, change))

        def add_all() -> None:
            for saved, change in readable:
                worth = saved.update.work.examples, saved.leg.assignment.weight, saved.leg.assignment.answer_tokens
                draft.weights[saved.number] = 0.0 if self._context.guarantee else draft.merge.add(change, *worth)

        await in_turn(add_all)

    async def _publish(self, draft: Draft, snapshot: Snapshot | None) -> bool:
        """Insists until the ledger has judged this very version, so that no step is stored and then taken again."""
        if snapshot is None:
            return False
        began_at = time.monotonic()
        halves, arithmetic, replica = await asyncio.to_thread(self._assemble, draft, snapshot)
        packed_lead = await asyncio.to_thread(saved_replica.pack, draft.night, snapshot.checkpoint)
        label, rank = Label(VERSION + self._name, draft.parent + 1), self._context.recipe.version_rank
        weights, lead, verdict = "", "", None
        while self._cluster.head.generation == draft.parent and verdict is None:
            try:
                if not weights:
                    weights, lead = await self._write(label, halves, packed_lead)
                parts = self._name, self._term, draft.parent, weights, rank, draft.weights, arithmetic, replica
                verdict = await self._ledger.propose(records.Publish(*parts, lead))
            except StoreUnavailable as error:
                log.warning("cluster %s: a version is not stored yet: %s", self._name, error)
                draft.stepper.is_refused = True
                if isinstance(error, StoreFull):
                    self._context.vitals.found_store_full_at = time.monotonic()
                await asyncio.sleep(RETRY_S)
        draft.stepper.is_refused = False
        if not weights or (self._cluster.head.generation, self._cluster.head.weights) != (draft.parent + 1, weights):
            log.info("cluster %s: a version was not published: %s", self._name, verdict or "the head has changed")
            return False
        draft.parent, draft.weights = draft.parent + 1, {}
        draft.stepper.note_stored(self._waiting)
        size = 2 * len(halves[0]) + len(halves[1]) + len(packed_lead)
        self._cadence.note_version(began_at, time.monotonic(), size, len(snapshot.legs))
        return True

    async def _write(self, label: Label, halves: tuple[bytes, bytes], lead: bytes) -> tuple[str, str]:
        """The keys of the weights and of the lead."""
        store = self._context.store
        return await asyncio.gather(write_version(store, label, *halves), store.blobs.put(str(label), lead))

    def _assemble(
        self, draft: Draft, snapshot: Snapshot
    ) -> tuple[tuple[bytes, bytes], records.Arithmetic, records.ReplicaUpdate | None]:
        """The version's bytes below and above the cut, and probes of them as they are stored."""
        config, rank = self._context.base.config, self._context.recipe.version_rank
        merged, upper = draft.merge.finish(snapshot.rate), pack(snapshot.upper_layers, VERSION_CODEC)
        before, draft.upper_probe = draft.upper_probe, probe(unpack(upper, config, self._upper, rank, VERSION_CODEC))
        change, sums = (draft.upper_probe - before).astype("<f4").tobytes(), merged.arithmetic
        whole, tolerances = sums.version + draft.upper_probe, (float(sums.sum_tolerance), float(sums.state_tolerance))
        probes = sums.sum.tolist(), sums.step.tolist(), whole.tolist()
        arithmetic = records.Arithmetic(*probes, *tolerances, snapshot.rate, sums.distance, sums.along)
        steps = snapshot.legs, snapshot.tokens, change, snapshot.lead, snapshot.slow_steps, snapshot.turns
        replica = records.ReplicaUpdate(draft.stepper.id, *steps)
        return (merged.version, upper), arithmetic, replica if snapshot.legs else None
