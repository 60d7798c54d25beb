"""Real servers on real sockets over a real store, but in the test's own process, so that it can look inside."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from dataclasses import dataclass, field, replace
from importlib import import_module
from pathlib import Path

from fleettune.device.examples.sources import Source
from fleettune.device.limits import Limits
from fleettune.device.program import Device
from fleettune.ledger import records
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.recipe import Recipe
from fleettune.store.client import Store
from fleettune.store.context import Context
from fleettune.store.follower import Ledger
from fleettune.wire.link import GrpcLink, Link
from fleettune.wire.seal import Seal
from tests.support.store import Trio, reserve_ports, running_trio


@dataclass
class Servers:
    folder: Path
    trio: Trio
    store: Store
    ledger: Ledger
    base: BaseModel
    recipe: Recipe = field(default_factory=Recipe)
    token_limit: int = 192
    contexts: dict[str, Context] = field(default_factory=dict)
    tasks: dict[str, asyncio.Task] = field(default_factory=dict)

    @property
    def seal(self) -> Seal:
        return Seal(self.trio.authority.seal_key)

    async def start(self, role: str, name: str, **settings) -> Context:
        port = reserve_ports(self.trio.claims)
        address, peer = f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}" if role == "split" else ""
        credentials = self.trio.authority.issue(role, name)
        model = self.base, self.recipe, self.token_limit
        context = Context(credentials, self.seal, address, address, self.store, *model, asyncio.Event())
        context = replace(context, peer_address=peer, peer_listen=peer)
        run = import_module(f"fleettune.{role}.server").run
        self.contexts[name] = context
        self.tasks[name] = asyncio.create_task(
            run(context, import_module(f"fleettune.{role}.settings").Settings(**settings))
        )
        await asyncio.sleep(1.5)  # until it has heard the others, and they it
        return context

    async def start_all(self, **coordinator_settings) -> None:
        """By default no device waits for company, so that a test may run them one after another."""
        usual = {"idle_call_s": 0.2, "held_back": 0, "quorum": 1}
        await asyncio.gather(
            self.start("coordinator", "coordinator", **usual | coordinator_settings),
            self.start("split", "split"),
            self.start("aggregator", "aggregator"),
        )

    async def open_round(self, devices: Sequence[str], window_s: float = 600) -> None:
        await self.ledger.propose(records.Enroll(list(devices)))
        assert await self.ledger.propose(records.OpenRound(self.ledger.state.round.number + 1, window_s)) is None

    def link(self, name: str, role: str = "device") -> GrpcLink:
        return GrpcLink(self.trio.authority.issue(role, name))

    def device(
        self,
        name: str,
        pairs: Sequence[tuple[str, str]],
        link: Link | None = None,
        memory_bytes: int = 1 << 25,
        limits: Limits | None = None,
    ) -> Device:
        coordinators = [
            context.address for context in self.contexts.values() if context.credentials.role == "coordinator"
        ]
        credentials = self.trio.authority.issue("device", name)

        def sources(night: int) -> list[Source]:
            return [Source("examples", lambda: pairs)]

        return Device(
            credentials,
            coordinators,
            self.folder / name,
            self.base,
            sources,
            memory_bytes,
            "scanner",
            link or self.link(name),
            limits,
        )

    async def until(self, condition) -> None:
        async with asyncio.timeout(120):
            while not condition():
                for task in self.tasks.values():
                    if task.done() and not task.cancelled():
                        task.result()
                await asyncio.sleep(0.02)


@asynccontextmanager
async def running_servers(folder: Path, model: Path = SMALL_MODEL) -> AsyncIterator[Servers]:
    async with running_trio(folder) as trio:
        store = await trio.connect()
        async with Ledger.following(store) as ledger:
            servers = Servers(folder, trio, store, ledger, BaseModel(model))
            try:
                yield servers
            finally:
                for task in servers.tasks.values():
                    task.cancel()
                outcomes = await asyncio.gather(*servers.tasks.values(), return_exceptions=True)
                for outcome in outcomes:
                    if isinstance(outcome, Exception):
                        raise outcome


def sums(count: int, seed: int = 0) -> list[tuple[str, str]]:
    return [
        (f"Parcel {index + seed} weighs {index % 7} kilos. How heavy is it?", f"{index % 7} kilos")
        for index in range(count)
    ]
