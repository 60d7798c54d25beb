"""An emulated device's process, from its fork to its end."""

import math
import os
import random
import resource
import time
from dataclasses import dataclass
from pathlib import Path

from fleettune.device.examples.sources import Source, jsonl_source
from fleettune.device.limits import Limits
from fleettune.device.program import Device
from fleettune.lab.emulator.devices import behaviours, links, tap
from fleettune.lab.emulator.devices.status_table import StatusTable
from fleettune.lab.emulator.devices.thief import Thief
from fleettune.lab.emulator.disks import copy_disk
from fleettune.lab.emulator.messages import Phase
from fleettune.lab.emulator.meter import status_bytes
from fleettune.lab.emulator.share import Share
from fleettune.lab.workloads.poisons import POISONS
from fleettune.lab.workloads.spec import DeviceSpec, night_files
from fleettune.lab.workloads.thefts import THEFTS
from fleettune.model.base import BaseModel
from fleettune.wire.identity import Credentials
from fleettune.wire.link import GrpcLink, Link

_HELD_PER_BYTE = 4
"""A night's examples, as text and tokens, are part of the fixed cost: they do not shrink with the model."""
_LEAST_ROOM = 6 << 20
"""A device too small even for the shared weights must live to be refused, and its heap grows 2 MB at a time."""
_MOST_FETCHING, _FETCHES_A_SECOND = 2000, 200


@dataclass(frozen=True)
class DeviceProcess:
    """What all of a machine's devices have in common."""

    share: Share
    status_table: StatusTable
    base: BaseModel
    coordinators: list[str]
    fixed_bytes: int
    bytes_per_mb: float
    tap: int | None

    def old_disk(self, spec: DeviceSpec) -> Path:
        return self.share.scratch / "devices" / spec.id

    def live(self, index: int, credentials: Credentials) -> None:
        spec, row = self.share.devices[index], self.status_table.rows[index]
        memory_bytes = int(spec.memory_mb * self.bytes_per_mb)
        nights = (night_files(self.share.workload.data_folder(spec), n + 1) for n in range(self.share.workload.nights))
        example_bytes = _HELD_PER_BYTE * max(sum(path.stat().st_size for path in files) for files in nights)
        cap = max(self.fixed_bytes + memory_bytes, status_bytes(os.getpid(), "VmData") + _LEAST_ROOM)
        resource.setrlimit(resource.RLIMIT_DATA, (cap + example_bytes,) * 2)
        if spec.clock_skew_s:
            true_time = time.time
            time.time = lambda: true_time() + spec.clock_skew_s

        def data(night: int) -> list[Path]:
            return night_files(self.share.workload.data_folder(spec), night)

        def sources(night: int) -> list[Source]:
            return [_of_night(jsonl_source(path), night) for path in data(night)]

        setting = links.Setting(spec, self.share.device_folder(spec), self.status_table, row)
        setting.window_s = self.share.workload.window_s
        setting.folder.mkdir(parents=True, exist_ok=True)
        (setting.folder / "history.jsonl").touch()
        restarted_on = int(row["ready"])
        link = self._link(GrpcLink(credentials, setting.traffic), setting, restarted_on)
        device = Device(
            credentials,
            self.coordinators,
            setting.folder,
            self.base,
            sources,
            memory_bytes,
            spec.kind,
            link,
            Limits(setting.traffic),
            fetches=False,
        )
        for night in range(max(1, restarted_on), self.share.workload.nights + 1):
            setting.night = night
            if night == restarted_on or self._join(setting, data(night)):
                device.night(after=night - 1)
                link.hang_up()
                row["stopped"] = night
                self._fetch_in_the_morning(device, setting, index)
            row["stopped"] = row["finished"] = night
        setting.wait_for(Phase.SETTLED)  # the meter cannot read a process that has gone

    def _fetch_in_the_morning(self, device: Device, setting: links.Setting, index: int) -> None:
        """An emulated day lasts seconds, so in a large fleet only a sample of the devices has time to."""
        fleet = len(self.share.workload.devices)
        if index % math.ceil(fleet / _MOST_FETCHING) == 0:
            setting.wait_for(Phase.SETTLED)
            time.sleep(random.uniform(0, min(fleet, _MOST_FETCHING) / _FETCHES_A_SECOND))
            device.morning(in_turn=False)

    def _join(self, setting: links.Setting, data: list[Path]) -> bool:
        """Waits for the device's time to call. False if the round is over by then."""
        spec, row = setting.spec, setting.row
        setting.wait_for(Phase.PREPARING)
        if spec.restart_disk == "old":
            copy_disk(setting.folder, self.old_disk(spec))
        row["examples"], row["trained"] = sum(map(_count_lines, data)), 0
        row["ready"] = setting.night
        setting.wait_for(Phase.OPEN)
        setting.stop_for(spec.join_s)
        return not setting.wait_for(Phase.CLOSED, spec.join_s)

    def _link(self, link: Link, setting: links.Setting, restarted_on: int) -> Link:
        """The device's link, built from the socket inwards."""
        spec = setting.spec
        if self.tap is not None:
            link = links.Tapped(link, setting, tap.sender(self.tap, spec.id))
        if spec.slowdown > 1 or spec.rtt_ms or spec.mbit_s:
            link = links.Slow(link, setting)
        if spec.lost_acks or spec.lost_replies or spec.deaf_at is not None:
            link = links.Lossy(link, setting)
        match spec.behaviour:
            case "duplicate":
                link = behaviours.Duplicate(link, setting)
            case "late":
                link = behaviours.Late(link, setting)
            case "replay":
                link = behaviours.Replay(link, setting)
            case poison if poison in POISONS:
                link = behaviours.Poisonous(link, setting, self.base.config)
            case theft if theft in THEFTS:
                link = Thief(link, setting, self.base, self.share.workload)
        if spec.silent_at is not None:
            link = links.Silent(link, setting)
        if spec.restart_at is not None:
            link = links.Restarting(link, setting, restarted_on)
        return links.Counting(link, setting)


def _of_night(source: Source, night: int) -> Source:
    """A workload's examples are new each night, even those that repeat an earlier night's. An `id` says so."""
    return Source(source.name, lambda: (x | {"id": night} if isinstance(x, dict) else x for x in source.read()))


def _count_lines(path: Path) -> int:
    with path.open("rb") as file:
        return sum(block.count(b"\n") for block in iter(lambda: file.read(1 << 16), b""))
