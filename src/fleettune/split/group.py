"""A cluster's replicas on one split server. They store their changes at each cycle's end, and adopt new versions."""

import asyncio
import math
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import NoReturn

from fleettune.model.adapter import VERSION_CODEC, Adapter, unpack
from fleettune.model.codec import Codec
from fleettune.model.server_half import ServerHalf
from fleettune.split.compute_thread import ComputeThread
from fleettune.split.hardware import NewHalf
from fleettune.split.lanes import choose_lane, lanes_to_store, shortest_step_s
from fleettune.split.pool import SlotPool, group_of
from fleettune.split.replica import Replica
from fleettune.split.slot import Slot
from fleettune.split.updates import UpdateWriter
from fleettune.split.versions import VersionCache
from fleettune.store.context import Context
from fleettune.store.errors import StoreUnavailable
from fleettune.store.heads import Head
from fleettune.wire import fleet_pb2 as pb

POLL_S = 0.02
LINGER_S = 5.0
"""How long a replica is kept after its last leg, since the next leg may come before a version holds its update."""


class ReplicaGroup:
    def __init__(
        self,
        context: Context,
        worker: ComputeThread,
        pool: SlotPool,
        versions: VersionCache,
        writer: UpdateWriter,
        new_half: NewHalf,
        ticket: pb.Ticket,
        packed_version: bytes,
    ) -> None:
        self._context, self._worker, self._pool, self._versions, self._writer = context, worker, pool, versions, writer
        self._new_half, self._ticket, self._key = new_half, ticket, group_of(ticket)
        self._version, self._packed = ticket.version, packed_version
        self._lanes: dict[int, Replica] = {}
        self._stepping: dict[int, asyncio.Task[NoReturn]] = {}
        self._used_at: dict[int, float] = {}
        self._tasks = asyncio.TaskGroup()
        self._is_running = asyncio.Event()
        self._heads: asyncio.Queue[Head] = asyncio.Queue()
        self._founding = asyncio.Lock()
        self._cycle_s, self._cycle_ends = ticket.cycle_s, ticket.cycle_ends
        self._schedule: Head | pb.Schedule = ticket.schedule
        self._examples_since = 0
        self._stored_for, self._stored_at = 0.0, writer.now()

    def join(self, ticket: pb.Ticket) -> None:
        self._cycle_s = ticket.cycle_s
        if ticket.cycle_ends >= self._cycle_ends:
            self._follow(ticket.schedule, ticket.cycle_ends)

    def hear(self, head: Head) -> None:
        if (head.cluster, head.version.lineage) == (self._ticket.cluster, self._ticket.lineage):
            self._follow(head, head.cycle_ends)
            self._heads.put_nowait(head)

    def count(self, examples: int) -> None:
        self._examples_since += examples

    @property
    def rate(self) -> float:
        """The learning rate now. Progress is extrapolated from the last version, since a small night has few
        versions."""
        schedule = self._schedule
        progress = schedule.progress + self._examples_since * schedule.progress_per_example
        return schedule.peak_rate * self._context.recipe.share_of_peak(progress)

    async def replica_for(self, slot: Slot) -> tuple[Replica, float]:
        """The leg's replica, and how long a step there waits for a gradient. If memory is short, unlike legs share
        one."""
        lane, patience_s = choose_lane(slot.turnarounds_s, self._worker.job_s)
        if lane not in self._lanes:
            await self._is_running.wait()
            async with self._founding:
                if self._lanes and not self._pool.has_room_for_a_replica:
                    lane = min(self._lanes, key=lambda other: abs(other - lane - 0.5))
                if lane not in self._lanes:
                    await self._found(lane)
        self._used_at[lane] = time.monotonic()
        return self._lanes[lane], patience_s

    async def run(self, end: Callable[[], None]) -> None:
        """Calls `end` once it has had no leg for a while, and has stored all that it learnt."""
        async with self._tasks:
            self._is_running.set()
            following = self._tasks.create_task(self._follow_heads())
            while self._lanes or self._founding.locked() or self._pool.of_group(self._key):
                await asyncio.sleep(POLL_S)
                await self._store_if_due(self._pool.of_group(self._key))
                self._drop_idle_lanes()
            end()
            following.cancel()

    def _follow(self, schedule: Head | pb.Schedule, cycle_ends: float) -> None:
        self._schedule, self._cycle_ends = schedule, max(self._cycle_ends, cycle_ends)
        self._examples_since = sum(replica.unstored_examples for replica in self._lanes.values())

    async def _found(self, lane: int) -> None:
        self._pool.replicas[self._key] = len(self._lanes) + 1
        half = await self._worker.compute(self._latest_half)
        self._lanes[lane] = Replica(half, self._worker, self._pool, lambda: self.rate, shortest_step_s(lane))
        self._stepping[lane] = self._tasks.create_task(self._lanes[lane].run())

    def _drop_idle_lanes(self) -> None:
        now = time.monotonic()
        for lane, replica in list(self._lanes.items()):
            if not replica.is_idle:
                self._used_at[lane] = now
            elif now > self._used_at[lane] + LINGER_S + 2 * (self._cycle_s + shortest_step_s(lane + 1)):
                del self._lanes[lane]
                self._stepping.pop(lane).cancel()
                self._pool.replicas[self._key] = len(self._lanes)

    async def _store_if_due(self, slots: list[Slot]) -> None:
        """Stores the replicas' changes: once a cycle, or if versions have stopped coming, or if every leg is waiting
        for it."""
        now, is_last_call = self._writer.now(), all(slot.is_closing for slot in slots)
        has_ended = self._stored_for < self._cycle_ends <= now
        if not (has_ended or is_last_call or now > self._stored_at + 2 * self._cycle_s):
            return
        examples = {lane: each.unstored_examples for lane, each in self._lanes.items()}
        awaited = [lane for lane, each in self._lanes.items() if any(slot.is_closing for slot in each.unstored)]
        for lane in lanes_to_store(examples, awaited):
            self._stored_for, self._stored_at = self._cycle_ends if has_ended else self._stored_for, now
            replica = self._lanes[lane]
            replica.stored_at = math.inf
            replica.stored_at = await self._writer.write(self._ticket, replica.id, await replica.take_change())

    async def _follow_heads(self) -> NoReturn:
        while True:
            head = await self._heads.get()
            if self._heads.empty() and head.version.number > self._version:
                with suppress(StoreUnavailable):  # a later version will do as well
                    self._packed = await self._versions.get(head.version.weights)
                    self._version = head.version.number
                    self._adopt(head)

    def _adopt(self, head: Head) -> None:
        """A replica skips a version that lacks its last update, which would undo that work, unless this keeps
        happening."""
        for replica in self._lanes.values():
            replica.has_skipped_a_version = replica.stored_at > head.holds_until and not replica.has_skipped_a_version
            if not replica.has_skipped_a_version:
                replica.adopt(partial(self._unpack, self._packed))

    def _latest_half(self) -> ServerHalf:
        return self._new_half(self._unpack(self._packed), self._ticket.codec == Codec.EXACT)

    def _unpack(self, packed: bytes) -> Adapter:
        config = self._context.base.config
        return unpack(packed, config, range(config.layers), self._context.recipe.version_rank, VERSION_CODEC)
