"""A live view of a running deployment that writes nothing: the ledger as it grows, and the servers' heartbeats."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import aclosing, asynccontextmanager, suppress
from typing import NoReturn

from fleettune.ledger import records
from fleettune.ledger.state import State
from fleettune.ops.console.tonight import Tonight
from fleettune.ops.console.trends import Trend, Trends
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.launch.health import reported_troubles
from fleettune.ops.operator.session import store_of
from fleettune.ops.transcript import lines
from fleettune.ops.transcript.export import transcribe
from fleettune.store.client import Store
from fleettune.store.context import running
from fleettune.store.errors import StoreUnavailable, Trimmed
from fleettune.store.presence import BEAT_S, Member, Roster
from fleettune.store.snapshots import Snapshot, newest_first, starting_state

POLL_S = 1.0
HEALTH_POLL_S = 5.0
NIGHTS_REMEMBERED = 2
QUICK_RECORDS = 50_000
"""A quick view skips most of a longer round. A large fleet's has ten times as many records, and takes minutes."""


class Watch:
    def __init__(
        self, deployment: Deployment, state: State, rosters: dict[str, Roster], tonight: Tonight | None = None
    ) -> None:
        self.deployment = deployment
        self.rosters = rosters
        self.tonight = tonight
        self.kinds: dict[str, str] = {}
        self.fates: dict[int, dict[str, tuple[str, int]]] = {}
        """By night, for each update that was merged: the cluster and the version."""
        self.store_nodes_up: set[str] = set()
        self.store_troubles: dict[str, str] = {}
        self.store_answered_at = time.monotonic()
        self.fullest_stream = "", 0.0
        self._begin_at(state)

    def _begin_at(self, state: State) -> None:
        """In the middle of a round, its trend covers only what follows."""
        self.state, self.trends = state, Trends(self.title)
        self.kinds |= {name: each.backlog_report.kind for name, each in state.devices.items() if each.backlog_report}
        if state.round.open:
            since_s = state.time - state.round.opened_at
            self.trends.nights[state.round.number] = Trend(state.store_time - since_s, merged=[(since_s, 0.0)])

    def now(self) -> float:
        """On the ledger's clock."""
        from_coordinators = self.rosters["coordinator"].ledger_time()
        return max(self.state.time, from_coordinators or self.state.time + time.time() - self.state.store_time)

    def title(self, cluster: str) -> str:
        return self.state.title(cluster)

    def members(self) -> list[Member]:
        return [member for roster in self.rosters.values() for member in roster.alive()]

    def hear(self, line: lines.AnyLine) -> None:
        self.trends.hear(line)
        if self.tonight is not None:
            self.tonight.hear(line)
        if isinstance(line, lines.BacklogReport):
            self.kinds[line.device] = line.device_kind
        elif isinstance(line, lines.Version):
            self.fates.setdefault(line.night, {}).update(dict.fromkeys(line.merged, (line.cluster, line.version)))
        elif isinstance(line, lines.Opened):
            self.fates.pop(line.night - NIGHTS_REMEMBERED, None)
            self.trends.nights.pop(line.night - NIGHTS_REMEMBERED, None)

    async def follow(self, store: Store) -> NoReturn:
        while True:
            with suppress(Trimmed):
                async with aclosing(store.log.follow(self.state.sequence)) as entries:
                    async for entry in entries:
                        for line in transcribe(self.state, entry.sequence, entry.time, records.decode(entry.data)):
                            self.hear(line)
            self._begin_at(await starting_state(store))

    async def poll(self, store: Store) -> NoReturn:
        while True:
            self.store_nodes_up = store.reachable()
            with suppress(StoreUnavailable, TimeoutError):
                await asyncio.wait_for(store.log.last_sequence(), 2 * POLL_S)
                self.store_answered_at = time.monotonic()
                self.fullest_stream = await asyncio.wait_for(store.fullest(), 2 * POLL_S)
            await asyncio.sleep(POLL_S)

    async def poll_store_health(self) -> NoReturn:
        while True:
            await asyncio.sleep(HEALTH_POLL_S)
            await self.read_store_health()

    async def read_store_health(self) -> None:
        self.store_troubles = await reported_troubles(self.deployment.of_role("store"))


@asynccontextmanager
async def watching(
    deployment: Deployment, tonight: Tonight | None = None, is_quick: bool = False
) -> AsyncIterator[Watch]:
    """A view that has caught up, and has had time to hear every server. A quick one may skip most of the round."""
    async with store_of(deployment) as store:
        rosters = {role: await Roster.of(store, role) for role in ("coordinator", "aggregator", "split")}
        all_heard_at = time.monotonic() + 1.5 * BEAT_S
        state = await starting_state(store, lately if is_quick else _before_the_latest_round)
        watch = Watch(deployment, state, rosters, tonight)
        end = await store.log.last_sequence()
        async with running(watch.follow(store), watch.poll(store), watch.poll_store_health()):
            await watch.read_store_health()
            while watch.state.sequence < end or time.monotonic() < all_heard_at:
                await asyncio.sleep(0.05)
            yield watch


def _before_the_latest_round(kept: list[Snapshot]) -> list[Snapshot | None]:
    """A snapshot is taken as each round closes, so reading on from there shows the whole of the latest round."""
    earlier = [each for each in kept if each.round < kept[-1].round]
    return [*newest_first(earlier), *kept[len(earlier) :]]


def lately(kept: list[Snapshot]) -> list[Snapshot | None]:
    """The last snapshot but one, so that there are always enough records to tell the fleet's pace."""
    whole_round = _before_the_latest_round(kept)
    if kept and kept[-1].sequence - (whole_round[0].sequence if whole_round[0] else 0) > QUICK_RECORDS:
        return [*kept[-2:], *whole_round]
    return whole_round
