"""A live view of a running deployment that writes nothing: its servers' health, and its ledger."""

import asyncio
import math
import time
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress
from typing import NoReturn

from fleettune.ledger.state import State
from fleettune.ops.launch import health
from fleettune.ops.launch.deployment import Deployment, Server
from fleettune.ops.status.digest import Digest
from fleettune.ops.status.questions import Answer, Question, answer, ask
from fleettune.ops.transcript import lines
from fleettune.store.client import Store
from fleettune.store.context import running
from fleettune.store.errors import StoreUnavailable
from fleettune.store.presence import BEAT_S, LOST_AFTER_S, Member, Roster
from fleettune.store.snapshots import Preference, Snapshot, newest_first, starting_state

POLL_S = 1.0
HEALTH_POLL_S = 5.0
ANSWER_PATIENCE_S = 10.0


class Watch:
    """The servers' heartbeats, and what the store says of itself."""

    def __init__(
        self, deployment: Deployment, rosters: dict[str, Roster], linked: Callable[[], set[str]] = set
    ) -> None:
        self.deployment = deployment
        self.rosters = rosters
        self.store_nodes_up: set[str] = set()
        self.store_troubles: dict[str, str] = {}
        self.earlier_warnings: list[str] = []
        self.store_answered_at: float | None = None
        self.fullest_stream = "", 0.0
        self.silent_monitors: set[str] = set()
        """The store nodes that have not said how they are."""
        self._began_at, self._linked = time.monotonic(), linked
        self._well_at: dict[str, float] = {}

    @classmethod
    @asynccontextmanager
    async def of(cls, deployment: Deployment, store: Store) -> AsyncIterator["Watch"]:
        roles = ("coordinator", "aggregator", "split")
        watch = cls(deployment, {role: await Roster.of(store, role) for role in roles}, store.linked)
        watch.silent_monitors = {node.name for node in deployment.of_role("store")}
        async with running(watch._poll(store), *map(watch._poll_health, deployment.of_role("store"))):
            yield watch

    async def first_look(self) -> None:
        """Returns once every server is heard, or has been silent for so long that its peers would call it lost."""
        await asyncio.sleep(self._began_at + 1.5 * BEAT_S - time.monotonic())
        while time.monotonic() < self._began_at + LOST_AFTER_S:
            heard = {member.name for member in self.members()} | self.serving_nodes()
            if heard.issuperset(self.deployment.servers) and not self.silent_monitors and self.store_answered_at:
                break
            await asyncio.sleep(0.05)

    def now(self, state: State) -> float:
        """The time on the ledger's clock."""
        from_coordinators = self.rosters["coordinator"].ledger_time()
        return max(state.time, from_coordinators or state.time + time.time() - state.store_time)

    def members(self) -> list[Member]:
        return [member for roster in self.rosters.values() for member in roster.alive()]

    def serving_nodes(self) -> set[str]:
        """The names of the store nodes that this process reaches, or that have just said that they are well."""
        reached, since = self.store_nodes_up | self._linked(), time.monotonic() - LOST_AFTER_S
        return {
            node.name
            for node in self.deployment.of_role("store")
            if node.address in reached or self._well_at.get(node.name, -math.inf) > since
        }

    async def _poll(self, store: Store) -> NoReturn:
        while True:
            self.store_nodes_up = await store.reachable()
            with suppress(StoreUnavailable, TimeoutError):
                async with asyncio.timeout(4 * POLL_S):  # `wait_for` may swallow the cancellation that ends this
                    await store.log.last_sequence()
                    await store.log.check_writes()
                    self.store_answered_at = time.monotonic()
                    self.fullest_stream = await store.fullest()
            await asyncio.sleep(POLL_S)

    async def _poll_health(self, node: Server) -> NoReturn:
        """Each node apart: during an election the sound ones are slow to answer, and would hide the one at fault."""
        while True:
            pid, trouble = await health.health_of(node, is_local=False)
            self.store_troubles.pop(node.name, None)
            self.silent_monitors.discard(node.name)
            if pid is None:
                self.silent_monitors.add(node.name)
            elif trouble:
                self.store_troubles[node.name] = trouble
            else:
                self._well_at[node.name] = time.monotonic()
            await asyncio.sleep(HEALTH_POLL_S)


async def look_up(store: Store, watch: Watch, question: Question) -> Answer:
    """Asks the coordinators. If none is up or none answers, reads the ledger here, from its newest snapshot."""
    with suppress(StoreUnavailable, TimeoutError):
        question.sequence = await asyncio.wait_for(store.log.last_sequence(), POLL_S)
    asking = asyncio.create_task(ask(store, question))
    await watch.first_look()
    if asking.done() or watch.rosters["coordinator"].alive():
        with suppress(TimeoutError):
            return await asyncio.wait_for(asking, ANSWER_PATIENCE_S)
    asking.cancel()
    async with following(store, newest_first) as digest:
        return answer(question, digest, watch.now(digest.state), watch.deployment.coordinator.close_at_share)


@asynccontextmanager
async def following(
    store: Store, prefer: Preference, *listeners: Callable[[lines.AnyLine], None]
) -> AsyncIterator[Digest]:
    """A digest that has caught up, and keeps reading."""
    digest, end = Digest(await starting_state(store, prefer)), await store.log.last_sequence()
    digest.listeners += listeners
    async with running(digest.follow(store)):
        while digest.state.sequence < end:
            await asyncio.sleep(0.05)
        yield digest


def before_the_latest_round(kept: list[Snapshot]) -> list[Snapshot | None]:
    """A snapshot is taken as each round closes, so reading on from there shows the whole of the latest round."""
    earlier = [each for each in kept if each.round < kept[-1].round]
    return [*newest_first(earlier), *kept[len(earlier) :]]
