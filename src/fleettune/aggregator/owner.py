"""A cluster's owner: runs its replica, stacks its devices' updates, and publishes both as version after version.

All that it holds is a cache. Whenever the ledger disagrees with it, it begins again from the cluster's head.
"""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial

import numpy as np

from fleettune.aggregator import saved_replica
from fleettune.aggregator.cadence import Cadence
from fleettune.aggregator.holders import Start
from fleettune.aggregator.intake import MAX_WAITING, Intake
from fleettune.aggregator.merge import Merge, answer_tokens_of
from fleettune.aggregator.stepper import Snapshot, Stepper
from fleettune.aggregator.updates import UpdateCache, in_turn
from fleettune.aggregator.workers import Workers
from fleettune.ledger import records
from fleettune.ledger.state import Saved, State
from fleettune.model.adapter import VERSION_CODEC, packed_size
from fleettune.model.heap import return_freed_memory
from fleettune.model.muon import Muon
from fleettune.model.private_replica import PrivateSchedule
from fleettune.model.probe import probe
from fleettune.model.replica import Schedule
from fleettune.model.stored_layer import LayerCodec, StoredLayer
from fleettune.store.context import Context, running
from fleettune.store.errors import BlobMissing, StoreFull, StoreUnavailable
from fleettune.store.follower import Ledger
from fleettune.store.labels import VERSION, Label
from fleettune.store.receipts import Wait
from fleettune.store.versions import write_version

log = logging.getLogger(__name__)

MISSING_RETRY_S = 10
RETRY_S, POLL_S = 0.2, 0.05
LOOKED_AT_A_SECOND = 20_000
"""The most legs of which an owner asks in a second whether they wait for a version. A vast cluster asks less often."""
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
    stepper: Stepper
    upper: list[bytes]
    """The parent's layers above the cut."""
    upper_probe: list[float]
    """Theirs, if this owner published them."""
    rate: float
    """The replica's, as of the parent."""
    night: saved_replica.Night
    inherited: set[int]
    """The updates that were saved before its replica began. They may have waited long already."""
    weights: dict[int, float] = field(default_factory=dict)
    """The weight of each update stacked so far."""
    looks_at: float = 0.0
    """When it is next asked whether enough legs wait for it."""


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
        self._codec = LayerCodec(context.base.config, context.recipe.cut, context.recipe.version_rank)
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
            await asyncio.sleep(POLL_S)

    async def _publish_from_head(self) -> None:
        """Publishes version after version, until the head is one that it did not make, or the night's last is out."""
        await self._ledger.propose(records.Tick())  # so that this replica's number is above every earlier one's
        state, cluster, night = self._ledger.state, self._cluster, self._ledger.state.round.number
        is_training, draft = self._may_train, await self._load()
        self.stepper = draft.stepper
        return_freed_memory()  # what loading has freed, since a cluster may never have another version
        if is_training:
            is_sound = await self._train(draft)
            if draft.stepper.is_lost:
                log.warning("cluster %s: beginning again, since a worker that held its layers is lost", self._name)
            if state.round.merging_in > night:
                await draft.stepper.end_legs(night)
            if not is_sound:
                return
        while self._is_current(draft) and state.is_unfinished(cluster) and not self._may_train:
            is_due = await self._stack_pending(draft) or self._cadence.is_overdue(time.monotonic())
            if is_due and draft.weights and self._is_current(draft) and not await self._publish(draft, None):
                return
            await asyncio.sleep(POLL_S)

    async def _train(self, draft: Draft) -> bool:
        """Runs the replica, and publishes what is due. False if a version was refused, which spoils the draft."""
        if not self._is_current(draft):
            return True
        stepper = draft.stepper
        async with running(stepper.run()):
            while self._is_current(draft) and self._may_train and not stepper.is_lost:
                await self._stack_pending(draft)
                is_moving = stepper.holders.are_leaving
                if self._is_due(draft, is_moving) and self._is_current(draft) and self._may_train:
                    if not await self._publish(draft, await stepper.snapshot()):
                        return False
                    if not self._waiting:  # faulting the pages in again would double the next version's time
                        return_freed_memory()
                if is_moving:
                    break
                await stepper.wait_for_step(POLL_S)
        return True

    @property
    def _may_train(self) -> bool:
        return self._ledger.state.round.open and not self._cluster.ended

    def _is_current(self, draft: Draft) -> bool:
        now = self._ledger.state.round.number, self._cluster.term, self._cluster.head.generation
        return now == (draft.night.round, self._term, draft.parent)

    async def _load(self) -> Draft:
        """The weights always come from the store, so that no step outlives a version that was not published."""
        context, head, state, codec = self._context, self._cluster.head, self._ledger.state, self._codec
        config, number, upper = codec.config, state.number, range(codec.cut, codec.config.layers)
        night, inherited = saved_replica.Night(self._name, state.round.number), {*self._cluster.pending}
        kind = partial(PrivateSchedule, deviation=context.guarantee.deviation) if context.guarantee else Schedule
        schedule = kind(config, head.tokens, context.recipe.rate)
        layers = await saved_replica.resume(schedule, context.store, head, night=night, codec=codec)
        lower = (codec.mean_of(*each)[1] for each in enumerate(layers[: codec.cut], -codec.cut))
        merge = await asyncio.to_thread(lambda: Merge(config, {key: each[key] for each in lower for key in each}))
        merge.optimizer = self._optimizers.get(head.lineage, merge.optimizer)
        self._optimizers, start = {head.lineage: merge.optimizer}, Start(codec, layers[codec.cut :])
        self._cadence.begin(time.monotonic(), 2 * packed_size(config, upper, codec.rank, VERSION_CODEC))
        return Draft(
            parent=head.generation,
            merge=merge,
            stepper=Stepper(state, self._name, number, schedule=schedule, start=start, workers=self._workers),
            upper=[each.mean for each in start.layers],
            upper_probe=[],
            rate=schedule.rate,
            night=night,
            inherited=inherited,
        )

    def _is_due(self, draft: Draft, is_moving: bool = False) -> bool:
        now, stepper = time.monotonic(), draft.stepper
        if not (stepper.unstored.passes or draft.weights):
            return False
        if is_moving or not draft.inherited.isdisjoint(draft.weights):
            return True
        if now < draft.looks_at:
            return False
        draft.looks_at = now + len(stepper.unstored.passes) / LOOKED_AT_A_SECOND
        waiting, steps = stepper.count_waiting(self._waiting), len(stepper.unstored.turns)
        return self._cadence.is_due(now, stepped=len(stepper.unstored.passes), waiting=waiting, steps=steps)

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
                readable.append((saved, change, self._ledger.state.devices[saved.device].done))

        def add_all() -> None:
            for saved, change, is_done in readable:
                worth = saved.update.work.examples, saved.leg.assignment.weight, answer_tokens_of(saved, is_done)
                draft.weights[saved.number] = 0.0 if self._context.guarantee else draft.merge.add(change, *worth)

        await in_turn(add_all)

    async def _publish(self, draft: Draft, snapshot: Snapshot | None) -> bool:
        """Insists until the ledger has judged this very version, so that no step is stored and then taken again.

        With no snapshot, the version has its parent's upper layers, and shares its parent's lead.
        """
        if not (snapshot or draft.weights):
            return False
        began_at, replica, packed_lead = time.monotonic(), snapshot.update if snapshot else None, b""
        if snapshot:
            draft.upper = [each.mean for each in snapshot.layers]
            draft.upper_probe, draft.rate = snapshot.probe, snapshot.rate
            packed_lead = await asyncio.to_thread(saved_replica.pack, draft.night, snapshot.checkpoint, snapshot.layers)
        layers, arithmetic = await asyncio.to_thread(self._assemble, draft)
        label, rank = Label(VERSION + self._name, draft.parent + 1), self._context.recipe.version_rank
        weights, lead, verdict = "", "", None
        while self._cluster.head.generation == draft.parent and verdict is None:
            try:
                if not weights:
                    weights, lead = await self._write(label, layers, packed_lead)
                parts = self._name, self._term, draft.parent, weights, rank, draft.weights, arithmetic, replica
                verdict = await self._ledger.propose(records.Publish(*parts, lead))
            except StoreUnavailable as error:
                log.warning("cluster %s: a version is not stored yet: %s", self._name, error)
                draft.stepper.is_refused = True
                if isinstance(error, StoreFull):
                    self._context.vitals.found_store_full_at = time.monotonic()
                    self._context.vitals.no_room = str(error)
                await asyncio.sleep(RETRY_S)
        draft.stepper.is_refused = False
        if not weights or (self._cluster.head.generation, self._cluster.head.weights) != (draft.parent + 1, weights):
            log.info("cluster %s: a version was not published: %s", self._name, verdict or "the head has changed")
            return False
        draft.parent, draft.weights = draft.parent + 1, {}
        draft.stepper.note_stored(self._waiting)
        size = len(layers[0]) + sum(map(len, layers)) + len(packed_lead)
        self._cadence.note_version(began_at, time.monotonic(), size, len(replica.legs) if replica else 0)
        return True

    async def _write(self, label: Label, layers: list[bytes], lead: bytes) -> tuple[str, str]:
        """The keys of the weights and of the lead, which is the head's if there is no new one."""
        store = self._context.store
        writing = store.blobs.put(str(label), lead) if lead else asyncio.sleep(0, self._cluster.head.lead)
        return await asyncio.gather(write_version(store, label, *layers), writing)

    def _assemble(self, draft: Draft) -> tuple[list[bytes], records.Arithmetic]:
        """The version's bytes below the cut and of each layer above it, and probes of them as they are stored."""
        merged, upper_probe = draft.merge.finish(draft.rate), np.array(draft.upper_probe or 0.0)
        for layer, stored in enumerate([] if draft.upper_probe else draft.upper):
            draft.upper[layer], mean = self._codec.mean_of(layer, StoredLayer(stored))
            upper_probe = upper_probe + probe(mean)
        sums = merged.arithmetic
        probes = sums.sum.tolist(), sums.step.tolist(), (sums.version + upper_probe).tolist()
        tolerances = float(sums.sum_tolerance), float(sums.state_tolerance)
        arithmetic = records.Arithmetic(*probes, *tolerances, draft.rate, sums.distance, sums.along)
        return [merged.version, *draft.upper], arithmetic
