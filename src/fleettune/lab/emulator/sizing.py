"""A deployment for one machine: servers to suit its cores, on ports that no other emulation there is using."""

import os
import socket
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from typing import Any

from fleettune.errors import UserError
from fleettune.lab.emulator.faults.cable import BEHIND_RELAY
from fleettune.lab.workloads.spec import Workload
from fleettune.ops.launch.deployment import LOOPBACK

_BLOCK = 2 * BEHIND_RELAY
_BLOCKS = range(2000, 20_000, _BLOCK)
MOST_SPLIT_SERVERS = 128


def one_machine(workload: Workload, port: int, counts: Mapping[str, int | None]) -> dict[str, Any]:
    """A `[[machines]]` table. Where no count is given, a server of the role outlives the workload's faults."""
    cores = len(os.sched_getaffinity(0))
    usual = {"split": min(cores - cores // 8, MOST_SPLIT_SERVERS), "aggregator": 2, "coordinator": 2}
    table: dict[str, Any] = {"hosts": [LOOPBACK], "port": port, "store": 3, "emulates_devices": True}
    for role, count in usual.items():
        lost = sum(fault.count for fault in workload.faults if fault.role == role and fault.for_s is None)
        table[role] = counts.get(role) or max(count, lost + 1)
    return table


@contextmanager
def free_ports() -> Iterator[int]:
    """The first of a block. Holding the block's last port keeps other emulations off it."""
    for first in _BLOCKS:
        try:
            claim = socket.create_server((LOOPBACK, first + _BLOCK - 1))
        except OSError:
            continue
        with claim:
            if all(map(_is_free, range(first, first + _BLOCK - 1))):
                yield first
                return
    raise UserError(f"No {_BLOCK} ports in a row are free below {_BLOCKS.stop}: let another emulation finish.")


def _is_free(port: int) -> bool:
    try:
        socket.create_server((LOOPBACK, port)).close()
    except OSError:
        return False
    return True
