"""One machine's share of an emulation, and where it keeps its files."""

from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Self

from fleettune.lab.workloads.spec import DeviceSpec, Workload
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator.options import DEPLOYMENT_FILE


@dataclass(frozen=True)
class Share:
    run: Path
    workload: Workload
    deployment: Deployment
    host: str

    @classmethod
    def from_arguments(cls, run: str, workload: str, host: str) -> Self:
        return cls(Path(run), Workload.read(Path(workload)), Deployment.load(Path(run) / DEPLOYMENT_FILE), host)

    @property
    def arguments(self) -> list[object]:
        """The arguments that give a child process this share."""
        return [self.run, self.workload.folder, self.host]

    @property
    def is_controller(self) -> bool:
        return self.host == self.deployment.hosts[0]

    @property
    def shard(self) -> tuple[int, int] | None:
        hosts = [host for group in self.deployment.machines if group.emulates_devices for host in group.hosts]
        return (hosts.index(self.host), len(hosts)) if self.host in hosts else None

    @cached_property
    def devices(self) -> list[DeviceSpec]:
        return self.workload.devices[self.shard[0] :: self.shard[1]] if self.shard else []

    @property
    def deployment_file(self) -> Path:
        return self.run / DEPLOYMENT_FILE

    @property
    def scratch(self) -> Path:
        """Removed at the end."""
        return self.run / "scratch"

    @property
    def unfinished(self) -> Path:
        """Names the workload and the settings until the run is over, so that only the same command rejoins it."""
        return self.run / "unfinished"

    @property
    def log(self) -> Path:
        """What this machine's devices and its tap print."""
        return self.run / "machines" / f"{self.host}.log"

    @property
    def captures(self) -> Path:
        """A record for each life of the machine's tap."""
        return self.run / "capture"

    def device_folder(self, device: DeviceSpec) -> Path:
        return self.run / "devices" / device.id
