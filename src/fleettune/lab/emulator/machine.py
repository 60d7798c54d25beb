"""One machine's part in an emulation: it runs its servers and devices, obeys the controller, and reports progress."""

import asyncio
import logging
import os
import secrets
import time
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from typing import NoReturn

from fleettune.lab.emulator.devices.fleet import Fleet
from fleettune.lab.emulator.faults import schedule
from fleettune.lab.emulator.faults.victim import Victim
from fleettune.lab.emulator.faults.workers import WorkerFaults
from fleettune.lab.emulator.messages import GATHERING, OVER, START, Directive, Fired, Injection, Phase, Progress, Stage
from fleettune.lab.emulator.meter import Meter
from fleettune.lab.emulator.share import Share
from fleettune.lab.emulator.workers import Workers
from fleettune.ops.launch.supervisor import check_ports, supervising
from fleettune.store.context import running

log = logging.getLogger(__name__)

_SAMPLE_S = 0.25
_LOOK_S = 0.05
_DRAIN_S = 1.0
_STRAGGLERS_S = 180.0
"""How long the devices get, after a night's last version, to have their late updates answered."""


class Machine:
    def __init__(self, share: Share, victims: dict[str, Victim], fleet: Fleet) -> None:
        self.share = share
        self.stage = START
        self._victims = victims
        self._fleet = fleet
        self._workers = Workers({share.deployment.worker_of(each.server) for each in victims.values()})
        self._worker_faults = WorkerFaults(self._workers)
        self._meter = Meter(self._processes)
        self._has_a_past = (share.run / "devices").exists()
        self._first_night = 0
        self._boot = secrets.randbits(63)
        self._directive: Directive | None = None
        self._directed = asyncio.Event()
        self._injections: dict[Injection, asyncio.Task[None] | None] = {}
        self._fired: list[Fired] = []
        self._ailing: set[str] = set()

    @classmethod
    @asynccontextmanager
    async def running(cls, share: Share, capture: bool) -> AsyncIterator["Machine"]:
        check_ports(servers := share.deployment.on(share.host))
        victims = {server.name: Victim(share, server) for server in servers}
        async with AsyncExitStack() as stack:
            for victim in victims.values():
                stack.push_async_callback(victim.cable.close)
                await victim.rig()
            await stack.enter_async_context(supervising([each.supervised for each in victims.values()], _DRAIN_S))
            machine = cls(share, victims, stack.enter_context(Fleet.running(share, capture)))
            stack.callback(machine._worker_faults.wake_all)
            async with running(machine._watch(), machine._follow(), machine._meter.keep_weighing()):
                yield machine

    def obey(self, directive: Directive) -> None:
        """The strikes in the first directive that it hears were meant for an earlier life of this machine."""
        for injection in directive.injections:
            if injection.server in self._victims and injection not in self._injections:
                self._ailing.update(self.afflicted(injection) if self._directive else ())
                self._injections[injection] = asyncio.create_task(self._strike(injection)) if self._directive else None
        self._directive = directive
        self._directed.set()

    def afflicted(self, injection: Injection) -> list[str]:
        return schedule.afflicted(self.share.workload.faults[injection.fault], self.share.deployment, injection.server)

    def progress(self) -> Progress:
        rows = self._fleet.status_table.rows
        return Progress(
            host=self.share.host,
            boot=self._boot,
            cores=len(os.sched_getaffinity(0)),
            stage=self.stage,
            resumed=self._has_a_past and self.stage.night == self._first_night,
            examples=int(rows["examples"].sum()),
            trained=int(rows["trained"].sum()),
            finished=int((rows["stopped"] >= self.stage.night).sum()),
            is_at_rest=self.stage.phase >= Phase.OPEN and self._fleet.all_are("stopped", self.stage.night),
            ended=self._fleet.ended(),
            usage=self._meter.usage,
            fired=list(self._fired),
            taken=list(self._injections),
            ailing=sorted(self._ailing),
            crashes={name: dict(its) for name, each in self._victims.items() if (its := each.supervised.crashes)},
        )

    async def _follow(self) -> None:
        self._first_night = (await self._reach(Stage(1, Phase.PREPARING))).night
        for night in range(self._first_night, self.share.workload.nights + 1):
            await self._night(night)
        await self._reach(GATHERING)
        await self._fleet.stop()
        self.stage = GATHERING
        self.stage = await self._reach(OVER)

    async def _night(self, night: int) -> None:
        status_table = self._fleet.status_table
        await self._reach(preparing := Stage(night, Phase.PREPARING))
        status_table.announce(preparing)
        for victim in self._victims.values():
            await victim.prepare(night)
        await until(lambda: self._fleet.all_are("ready", night), _STRAGGLERS_S)
        self._meter.clear()
        self.stage, self._fired = preparing, []

        await self._reach(opened := Stage(night, Phase.OPEN))
        self._meter.start()
        status_table.announce(opened)
        self.stage = opened

        await self._reach(closed := Stage(night, Phase.CLOSED))
        status_table.announce(closed)

        await self._reach(Stage(night, Phase.MERGED))
        self._meter.stop()

        await self._reach(settled := Stage(night, Phase.SETTLED))
        status_table.announce(settled)
        # A day passes between two nights, so a fault that would end by itself has ended.
        under_way = [task for task in self._injections.values() if task and task.cancel()]
        await asyncio.gather(*under_way, return_exceptions=True)
        if not await until(lambda: self._fleet.all_are("finished", night), _STRAGGLERS_S):
            log.warning("some devices on %s were still busy %d s after night %d", self.share.host, _STRAGGLERS_S, night)
        self.stage = settled

    async def _reach(self, stage: Stage) -> Stage:
        while self._directive is None or self._directive.stage < stage:
            self._directed.clear()
            await self._directed.wait()
        return self._directive.stage

    async def _strike(self, injection: Injection) -> None:
        fault, names = self.share.workload.faults[injection.fault], self.afflicted(injection)
        try:
            undoings = await self._harm(injection)
        except asyncio.CancelledError:
            self._ailing.difference_update(names)
            raise
        self._fired.append(Fired(injection, time.time()))
        if fault.for_s is not None:
            try:
                await asyncio.sleep(fault.for_s)
            finally:
                for undo in undoings:
                    undo()
                self._ailing.difference_update(names)

    async def _harm(self, injection: Injection) -> list[Callable[[], None]]:
        """Waits for the fault's point, or for a process to strike. Returns what undoes the harm."""
        fault, victim = self.share.workload.faults[injection.fault], self._victims[injection.server]
        if fault.point:
            await victim.stop_at(fault.point)
        self._meter.sample()
        if fault.server_role:
            return [self._victims[name].suffer(fault) for name in self.afflicted(injection)]
        while not (targets := self._worker_faults.targets(fault, self.share.deployment.worker_of(victim.server))):
            await asyncio.sleep(_LOOK_S)
        return [self._worker_faults.strike(fault, targets)]

    async def _watch(self) -> NoReturn:
        while True:
            self._fleet.check()
            self._meter.sample()
            await asyncio.sleep(_SAMPLE_S)

    def _processes(self) -> Iterator[tuple[str, int]]:
        yield "emulator", os.getpid()
        yield from ((victim.server.role, pid) for victim in self._victims.values() for pid in victim.pids())
        yield from (("split", pid) for pid in self._workers.pids())
        yield from self._fleet.processes()


async def until(condition: Callable[[], object], timeout_s: float | None = None) -> bool:
    """Whether it came true in time."""
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            while not condition():
                await asyncio.sleep(_LOOK_S)
            return True
    return False
