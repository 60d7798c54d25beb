"""What the controller writes after each night: the released adapters, and `emulation.json`."""

import json
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import replace
from typing import Any

from fleettune.lab.emulator.busy import BusyTime
from fleettune.lab.emulator.faults.schedule import afflicted
from fleettune.lab.emulator.machine_group import MachineGroup
from fleettune.lab.emulator.messages import Injection, Phase, Progress
from fleettune.lab.emulator.share import Share
from fleettune.ledger.state import State
from fleettune.model.config import ModelConfig
from fleettune.model.export import export_peft
from fleettune.ops.launch.deployment import SERVER_ROLES
from fleettune.store.client import Store
from fleettune.store.versions import read_version
from fleettune.wire.files import replace_file


class Results:
    def __init__(self, share: Share) -> None:
        self._share = share
        self._path = share.run / "emulation.json"
        self.nights: list[dict[str, Any]] = json.loads(self._path.read_text())["nights"] if self._path.exists() else []

    @property
    def nights_recorded(self) -> int:
        return len(self.nights)

    async def record(self, night: int, store: Store, state: State, machines: MachineGroup, busy: BusyTime) -> None:
        await self._export_adapters(night, store, state)
        workload, deployment = self._share.workload, self._share.deployment
        self.nights.append({"night": night, **self._figures(machines.of_night(night)), "split_busy": busy.samples})
        emulation = {
            "workload": str(workload.folder),
            "name": workload.name,
            "model": str(deployment.model_folder),
            "machines": len(deployment.hosts),
            "cores": machines.totals(night)["cores"],
            "split_cores": deployment.split_cores,
            "settings": deployment.model_dump(mode="json"),
            "nights": self.nights,
            "devices": {
                device.id: {"kind": device.kind, "normal": device.is_normal, "slow": device.slowdown > 1}
                for device in workload.devices
            },
        }
        replace_file(self._path, json.dumps(emulation, indent=1).encode() + b"\n")

    async def _export_adapters(self, night: int, store: Store, state: State) -> None:
        config = ModelConfig.load(self._share.deployment.model_folder)
        for name, cluster in state.clusters.items():
            if not cluster.ended and (version := cluster.released).weights:
                adapter = await read_version(store, config, self._share.deployment.recipe, version)
                folder = self._share.run / "adapters" / f"night-{night}" / name
                export_peft(adapter, config, folder, str(self._share.deployment.model_folder.resolve()))

    def _figures(self, machines: list[Progress]) -> dict[str, Any]:
        def cpu_seconds(role: str) -> float:
            return round(sum(machine.usage.cpu_seconds.get(role, 0.0) for machine in machines), 2)

        def peak_mb(role: str) -> float:
            return round(max(machine.usage.peak_mb.get(role, 0.0) for machine in machines), 1)

        def servers_peak_mb(host: str) -> float:
            return max(machine.usage.servers_peak_mb for machine in machines if machine.host == host)

        crashes = defaultdict[str, Counter[str]](Counter)
        for machine in machines:
            for name, reasons in machine.crashes.items():
                crashes[name].update(reasons)
        return {
            "cpu_seconds": {role: cpu_seconds(role) for role in ("device", *SERVER_ROLES)},
            "emulator_cpu_seconds": cpu_seconds("emulator"),
            "peak_mb": {role: peak_mb(role) for role in SERVER_ROLES},
            "servers_peak_mb": round(sum(map(servers_peak_mb, {machine.host for machine in machines})), 1),
            "faults": self._faults(machines),
            "ended": {device: why for machine in machines for device, why in machine.ended.items()},
            "histories_cut_short": [
                device.id
                for host in sorted(
                    {each.host for each in machines if each.resumed or each.stage.phase != Phase.SETTLED}
                )
                for device in replace(self._share, host=host).devices
            ],
            "crashes": {name: reasons.total() for name, reasons in crashes.items()},
            "why_crashed": crashes,
        }

    def _faults(self, machines: Iterable[Progress]) -> list[dict[str, Any]]:
        by_fault = defaultdict(list)
        for fired in sorted((fired for machine in machines for fired in machine.fired), key=lambda fired: fired.t):
            by_fault[fired.injection.fault].append(fired)
        return [
            self._share.workload.faults[index].model_dump(exclude_defaults=True)
            | {"t": firings[0].t, "nodes": [name for fired in firings for name in self._nodes(fired.injection)]}
            for index, firings in by_fault.items()
        ]

    def _nodes(self, injection: Injection) -> list[str]:
        fault = self._share.workload.faults[injection.fault]
        return afflicted(fault, self._share.deployment, injection.server) or [injection.server]
