"""What may befall the devices and the ledger of `gate.py`: kills, full disks, caps, `forget` and restores."""

import errno
import os
import shutil
import stat
from collections.abc import Iterator
from contextlib import contextmanager
from copy import deepcopy
from math import inf
from unittest.mock import patch

from fleettune.device.adapter import Released
from fleettune.device.adapter_folder import Facts
from fleettune.device.adopting import Adopting
from fleettune.ledger import records as r
from fleettune.ledger.state import State
from tests.support.gate import Device, Fleet


class Killed(BaseException):
    pass


class Host:
    """A device's disk and its application, which loads each adapter that it is told of."""

    def __init__(self, device: Device) -> None:
        self.device, self._state = device, device.folder.in_use.parent
        self.serves, self.fails = "", False
        self.quota = self.syncs_to_live = inf
        self.restart()

    def restart(self) -> None:
        device = self.device
        device.adopting = Adopting(
            device, device, device.disk, self._state, device.limits, measures=True, fetches=True, on_release=self._load
        )

    def _load(self, released: Released) -> None:
        if released.folder.name == "adapter":
            self.serves = Facts.read(released.folder).sha256
        if self.fails:
            raise RuntimeError("its smoke test has failed")

    def forget(self) -> None:
        self.device.disk.held_back.nights = []

    def set_cap(self, is_spent: bool) -> None:
        self.device.limits.bytes_a_night = 1 if is_spent else None

    def set_disk(self, is_full: bool) -> None:
        self.quota = self._used() if is_full else inf

    def _used(self) -> int:
        return sum(found.st_size for path in self._state.rglob("*") if stat.S_ISREG((found := path.lstat()).st_mode))

    def _sync(self, descriptor: int) -> None:
        self.syncs_to_live -= 1
        if self.syncs_to_live < 0:
            raise Killed
        if self.quota < inf and stat.S_ISREG(os.fstat(descriptor).st_mode) and self._used() > self.quota:
            raise OSError(errno.ENOSPC, "No space left on device")

    @contextmanager
    def running(self) -> Iterator[None]:
        """A device that is killed is started again."""
        free = 1 << 30 if self.quota == inf else 0
        try:
            with (
                patch.object(os, "fsync", self._sync),
                patch.object(shutil, "disk_usage", lambda _: (1 << 30, 0, free)),
            ):
                yield
        except Killed:
            self.restart()
        self.syncs_to_live = inf

    def wake(self) -> None:
        with self.running():
            self.device.wake()


def back_up(fleet: Fleet) -> tuple[State, dict[str, bytes]]:
    return deepcopy(fleet.state), dict(fleet.blobs)


def restore(fleet: Fleet, backup: tuple[State, dict[str, bytes]], missing: str = "") -> None:
    state, epoch = deepcopy(backup[0]), fleet.state.epoch
    for name in State.__struct_fields__:
        setattr(fleet.state, name, getattr(state, name))
    fleet.blobs = {key: blob for key, blob in backup[1].items() if key != missing}
    fleet.propose(r.Restored(epoch + 1, [missing] * bool(missing)))
    for held_back in (device.disk.held_back for device in fleet.devices.values()):
        held_back.nights = [each for each in held_back.nights if each.number <= state.round.number]
