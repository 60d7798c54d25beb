"""How the controlling machine and the others keep in step, over the store's bus."""

import asyncio
import random
import time
from collections import Counter
from contextlib import suppress
from typing import NoReturn

import msgspec
from msgspec.structs import replace

from fleettune.lab.emulator.log_shipping import Shipper
from fleettune.lab.emulator.machine import Machine, until
from fleettune.lab.emulator.messages import (
    DIRECTIVE_SUBJECT,
    GATHERING,
    OVER,
    PROGRESS_SUBJECT,
    REPEAT_S,
    START,
    Directive,
    Phase,
    Progress,
    Stage,
)
from fleettune.store.client import Store
from fleettune.store.errors import StoreUnavailable

_LOST_AFTER_S = 45.0
"""Longer than any failover of the store."""
_SHIP_S = 10.0
_LINGER_S = 3.0
_MANY_MACHINES = 250
"""Beyond so many, each reports and ships less often, so that the controller and the store get no more in all."""


class MachineGroup:
    """All the machines, as the controller knows them. Its own reports directly, not through the store."""

    def __init__(self, store: Store, own: Machine) -> None:
        self.directive = Directive()
        self._store = store
        self._own = own
        self._latest: dict[str, tuple[float, Progress]] = {}
        self._nights: dict[tuple[int, int], Progress] = {}

    async def keep_in_touch(self) -> NoReturn:
        decode = msgspec.msgpack.Decoder(Progress).decode
        await self._store.bus.subscribe(PROGRESS_SUBJECT, lambda data: self._hear(decode(data)))
        while True:
            await self.tell()
            await asyncio.sleep(REPEAT_S)

    async def tell(self, **changes: object) -> None:
        self.directive = replace(self.directive, **changes)
        if len(self._own.share.deployment.hosts) > 1:
            await self._store.bus.publish(DIRECTIVE_SUBJECT, msgspec.msgpack.encode(self.directive))
        self._own.obey(self.directive)

    async def bring_to(self, stage: Stage) -> None:
        """Returns once every machine that can still be heard has done its part for that stage."""
        await self.tell(stage=stage)
        await until(lambda: all(machine.stage >= stage for machine in self.present()))

    async def dismiss(self) -> None:
        await self.tell(stage=OVER)
        if len(self.present()) > 1:
            await asyncio.sleep(_LINGER_S)

    def present(self) -> list[Progress]:
        self._hear(self._own.progress())
        since = time.monotonic() - _LOST_AFTER_S
        return [progress for heard_at, progress in self._latest.values() if heard_at > since]

    def of_night(self, night: int) -> list[Progress]:
        """The last report on that night from each boot of each machine, even one that has since been destroyed."""
        self._hear(self._own.progress())
        return [progress for (_, number), progress in self._nights.items() if number == night]

    def ailing(self) -> set[str]:
        """Servers that are under a fault or about to be, or whose machine is lost."""
        present = self.present()
        taken = {injection for machine in present for injection in machine.taken}
        hosts = {machine.host for machine in present}
        return {
            *(name for machine in present for name in machine.ailing),
            *(name for each in self.directive.injections if each not in taken for name in self._own.afflicted(each)),
            *(server.name for server in self._own.share.deployment.servers.values() if server.host not in hosts),
        }

    def totals(self, night: int) -> Counter[str]:
        latest = {machine.host: machine for machine in self.of_night(night)}.values()
        names = ("examples", "trained", "finished", "cores")
        return Counter({name: sum(getattr(machine, name) for machine in latest) for name in names})

    def _hear(self, progress: Progress) -> None:
        self._latest[progress.host] = time.monotonic(), progress
        self._nights[progress.boot, progress.stage.night] = progress


async def follow(store: Store, machine: Machine) -> None:
    """Returns when the controller has dismissed the machines, or has fallen silent after it gathered their files."""
    shipper, decode = Shipper(store, machine.share), msgspec.msgpack.Decoder(Directive).decode
    heard_at, shipped = time.monotonic(), START
    slowness = max(1.0, len(machine.share.deployment.hosts) / _MANY_MACHINES)

    def hear(data: bytes) -> None:
        nonlocal heard_at
        heard_at = time.monotonic()
        machine.obey(decode(data))

    async def report() -> NoReturn:
        """A night is not reported as over until its histories are safe in the store."""
        progress = machine.progress()
        while True:
            if machine.stage.phase != Phase.SETTLED or machine.stage == shipped:
                progress = machine.progress()
            await store.bus.publish(PROGRESS_SUBJECT, msgspec.msgpack.encode(progress))
            await asyncio.sleep(REPEAT_S * slowness)

    await store.bus.subscribe(DIRECTIVE_SUBJECT, hear)
    async with asyncio.TaskGroup() as tasks:
        reporter = tasks.create_task(report())
        while shipped < GATHERING and machine.stage < OVER:
            wait_s = _SHIP_S * random.uniform(1, 2 * slowness - 1)
            await until(lambda: machine.stage != shipped, wait_s)  # noqa: B023
            with suppress(StoreUnavailable):
                stage = machine.stage
                await shipper.ship()
                shipped = stage
        await until(lambda: machine.stage == OVER or time.monotonic() - heard_at > 10 * _LOST_AFTER_S)
        await asyncio.sleep(_LINGER_S)
        reporter.cancel()
