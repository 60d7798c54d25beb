"""One of a machine's servers, and how each fault is done to it and undone."""

import asyncio
import json
import resource
import signal
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import asdict

import psutil

from fleettune.lab.emulator.disks import copy_disk, replace_disk
from fleettune.lab.emulator.faults import instrumented
from fleettune.lab.emulator.faults.cable import Cable
from fleettune.lab.emulator.share import Share
from fleettune.lab.workloads.spec import Fault
from fleettune.ops.launch.deployment import Server
from fleettune.ops.launch.serve import Wiring
from fleettune.ops.launch.supervisor import Supervised

_WATCH_S = 0.01


class Victim:
    def __init__(self, share: Share, server: Server) -> None:
        self.server = server
        self.cable = Cable()
        self.supervised = Supervised(share.deployment, share.deployment_file, server)
        self._share = share
        self._faults = [fault for fault in share.workload.faults if fault.server_role == server.role]
        self._old_disk = share.scratch / server.name
        self._switch_file = share.scratch / f"{server.name}.switches"
        self._switches = instrumented.switches(self._switch_file)
        self._switches["point"], self._switches["skew_s"], self._switches["sync_s"] = b"", 0.0, 0.0
        self._nats: list[psutil.Process] = []

    async def rig(self) -> None:
        """Only as far as the workload needs: a relay costs CPU, and a server with no such faults runs as it is."""
        deployment, wiring = self._share.deployment, Wiring(self.server.port, self._share.deployment.store_addresses)
        if any(fault.action == "cut_off" for fault in self._faults):
            wiring = await self.cable.plug_in(deployment, self.server)
        if any(fault.point or fault.action in ("cut_off", "clock_skew", "slow_disk") for fault in self._faults):
            self._switches["slows_disk"] = any(fault.action == "slow_disk" for fault in self._faults)
            arguments = [self._share.deployment_file, self.server.name, json.dumps(asdict(wiring)), self._switch_file]
            self.supervised.command = [instrumented.__name__, *arguments]

    def pids(self) -> list[int]:
        """A store node is two processes."""
        if (child := self.supervised.child) is None:
            return []
        if self.server.role == "store" and not any(each.is_running() for each in self._nats):
            with suppress(psutil.NoSuchProcess):
                self._nats = psutil.Process(child.pid).children()
        return [child.pid, *(each.pid for each in self._nats)]

    async def prepare(self, night: int) -> None:
        if any(fault.night == night and fault.action == "old_disk" for fault in self._faults):
            with self._paused():
                await asyncio.sleep(5 * _WATCH_S)  # for a write that is under way
                await asyncio.to_thread(copy_disk, self.supervised.folder, self._old_disk)

    async def stop_at(self, point: str) -> None:
        """Returns with the server frozen there."""
        self._switches["point"] = point.encode()
        try:
            while not self._is_frozen():
                await asyncio.sleep(_WATCH_S)
        except asyncio.CancelledError:
            self._switches["point"] = b""
            await asyncio.sleep(5 * _WATCH_S)  # in case it has just reached the point
            self._signal(signal.SIGCONT)
            raise

    def suffer(self, fault: Fault) -> Callable[[], None]:
        """Does the harm, and returns what undoes it."""
        match fault.action:
            case "pause":
                self._signal(signal.SIGSTOP)
                return lambda: self._signal(signal.SIGCONT)
            case "kill" | "empty_disk" | "old_disk":
                self.supervised.kill()
                return lambda: self._come_back(fault)
            case "cut_off":
                self.cable.cut(fault.direction)
            case "full_disk":
                self._limit_files(0)
            case "clock_skew":
                self._switches["skew_s"] = fault.by_s
            case "slow_disk":
                self._switches["sync_s"] = fault.sync_s
        self._signal(signal.SIGCONT)
        return self._recover

    def _come_back(self, fault: Fault) -> None:
        if fault.action != "kill":
            replace_disk(self.supervised.folder, self._old_disk if fault.action == "old_disk" else None)
        self.supervised.wanted.set()

    def _recover(self) -> None:
        self.cable.heal()
        self._limit_files(resource.getrlimit(resource.RLIMIT_FSIZE)[0])
        self._switches["skew_s"] = self._switches["sync_s"] = 0.0

    def _limit_files(self, size: int) -> None:
        for pid in self.pids():
            with suppress(ProcessLookupError):
                resource.prlimit(pid, resource.RLIMIT_FSIZE, (size, resource.getrlimit(resource.RLIMIT_FSIZE)[1]))

    def _is_frozen(self) -> bool:
        with suppress(psutil.NoSuchProcess):
            return any(psutil.Process(pid).status() == psutil.STATUS_STOPPED for pid in self.pids())
        return False

    def _signal(self, number: int) -> None:
        if self.supervised.child:
            self.supervised.child.signal_group(number)

    @contextmanager
    def _paused(self) -> Iterator[None]:
        was_frozen = self._is_frozen()
        self._signal(signal.SIGSTOP)
        try:
            yield
        finally:
            if not was_frozen:
                self._signal(signal.SIGCONT)
