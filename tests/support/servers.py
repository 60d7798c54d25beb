"""Real servers on real sockets over a real store, but in the test's own process, so that it can look inside."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field, replace
from importlib import import_module
from pathlib import Path

import psutil

from fleettune.device.examples.sources import Source
from fleettune.device.limits import Limits
from fleettune.device.program import Device
from fleettune.ledger import records
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.noise import Guarantee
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
    guarantee: Guarantee | None = None
    contexts: dict[str, Context] = field(default_factory=dict)
    tasks: dict[str, asyncio.Task] = field(default_factory=dict)
    devices_limits: list[Limits] = field(default_factory=list)

    @property
    def seal(self) -> Seal:
        return Seal(self.trio.authority.seal_key)

    async def start(self, role: str, name: str, machine: str = "", cores: int = 1, **settings) -> Context:
        """Split servers of one `machine` share a worker."""
        port = reserve_ports(self.trio.claims)
        address, peer = f"127.0.0.1:{port}", f"127.0.0.1:{port + 1}" if role == "split" else ""
        credentials = self.trio.authority.issue(role, name)
        model = self.base, self.recipe, self.token_limit
        context = Context(credentials, self.seal, address, address, self.store, *model, asyncio.Event())
        context = replace(
            context, peer_address=peer, peer_listen=peer, machine=machine, cores=cores, guarantee=self.guarantee
        )
        if role == "coordinator":  # most tests declare no task
            settings.setdefault("discover_tasks", True)
            settings.setdefault("any_labels", settings["discover_tasks"] is True)
        run = import_module(f"fleettune.{role}.server").run
        self.contexts[name] = context
        self.tasks[name] = asyncio.create_task(
            run(context, import_module(f"fleettune.{role}.settings").Settings(**settings))
        )
        await asyncio.sleep(1.5)  # until it has heard the others, and they it
        if role == "split":  # it waits for its worker, and for a coordinator if there is one
            coordinators = [self.tasks[x.name] for x in self.contexts.values() if x.credentials.role == "coordinator"]
            async with asyncio.timeout(120):
                while not (context.vitals.member or self.tasks[name].done() or all(x.done() for x in coordinators)):
                    await asyncio.sleep(0.05)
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
        replace: Sequence[str] = (),
    ) -> Device:
        self.raise_failures()  # or the device would wait for that server until the test timed out
        self.devices_limits.append(limits := limits or Limits())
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
            replace=replace,
        )

    async def until(self, condition) -> None:
        async with asyncio.timeout(120):
            while not condition():
                self.raise_failures()
                await asyncio.sleep(0.02)

    def raise_failures(self) -> None:
        for task in self.tasks.values():
            if task.done() and not task.cancelled():
                task.result()


@asynccontextmanager
async def running_servers(folder: Path, model: Path = SMALL_MODEL) -> AsyncIterator[Servers]:
    async with running_trio(folder) as trio:
        store = await trio.connect()
        async with Ledger.following(store) as ledger:
            servers = Servers(folder, trio, store, ledger, BaseModel(model))
            try:
                yield servers
            except BaseException:
                for limits in servers.devices_limits:  # a device's thread would keep the tests' process from ending
                    limits.stopping.set()
                raise
            finally:
                for task in servers.tasks.values():
                    task.cancel()
                outcomes = await asyncio.gather(*servers.tasks.values(), return_exceptions=True)
                for outcome in outcomes:
                    if isinstance(outcome, Exception):
                        raise outcome


def is_alive(process: psutil.Process) -> bool:
    with suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


def worker_processes(machine: str = "") -> list[psutil.Process]:
    """The head and then the engines of the latest worker that this process's split servers have started there."""
    heads = [
        each for each in filter(is_alive, psutil.Process().children()) if "fleettune.split.worker" in each.cmdline()
    ]
    head = max((x for x in heads if x.environ()["FLEETTUNE_MACHINE"] == machine), key=psutil.Process.create_time)
    return [head, *filter(is_alive, head.children())]


def memory_of(processes: Sequence[psutil.Process]) -> int:
    """Without the pages of files, whose share depends on who else has them mapped."""
    rollups = [Path(f"/proc/{each.pid}/smaps_rollup").read_text().split() for each in processes]
    return 1024 * sum(int(words[words.index(kind) + 1]) for words in rollups for kind in ("Pss_Anon:", "Pss_Shmem:"))


def sums(count: int, seed: int = 0) -> list[tuple[str, str]]:
    return [
        (f"Parcel {index + seed} weighs {index % 7} kilos. How heavy is it?", f"{index % 7} kilos")
        for index in range(count)
    ]
