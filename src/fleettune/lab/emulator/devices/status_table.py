"""What a machine shares with its devices: signals that wake them, and a table in which each says how far it is."""

import mmap
import os
import select
from collections.abc import Sequence
from typing import Self

import numpy as np

from fleettune.lab.emulator.messages import Phase, Stage
from fleettune.wire.files import memory_file

OVER_CAP_CODE, RESTART_CODE = 12, 75

_COLUMNS = ("pid", "exit_code", "ready", "stopped", "finished", "examples", "trained")
"""`ready`, `stopped` and `finished` are nights. A device has stopped once it will train no more in the round.
`exit_code` stays zero for as long as it lives or will restart."""
_ROW = np.dtype([(name, np.int64) for name in _COLUMNS])


class StatusTable:
    def __init__(self, descriptors: Sequence[int]) -> None:
        self.descriptors = descriptors
        table, *self._signals = descriptors
        self.rows = np.frombuffer(mmap.mmap(table, 0), _ROW)[1:]

    @classmethod
    def create(cls, devices: int, nights: int) -> Self:
        table = memory_file("devices")
        os.ftruncate(table, (1 + devices) * _ROW.itemsize)  # a spare row, since an empty file cannot be mapped
        return cls([table, *(os.eventfd(0) for _ in range(nights * len(Phase)))])

    def close(self) -> None:
        for descriptor in self.descriptors:
            os.close(descriptor)

    def announce(self, stage: Stage) -> None:
        """Also every earlier stage, last first, so that a device which wakes for a past night sees that it is over."""
        for signal in reversed(self._signals[: _index(stage) + 1]):
            os.eventfd_write(signal, 1)

    def wait(self, stage: Stage, timeout_s: float | None = None) -> bool:
        """Whether the stage has come. A waiting device costs no CPU."""
        poller = select.poll()
        poller.register(self._signals[_index(stage)], select.POLLIN)
        return bool(poller.poll(None if timeout_s is None else timeout_s * 1000))


def _index(stage: Stage) -> int:
    return (stage.night - 1) * len(Phase) + stage.phase
