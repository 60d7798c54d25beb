"""The fork server: it loads what a machine's devices have in common, then forks them, so that they share that
memory."""

import gc
import json
import os
import sys
import tempfile
import traceback
from collections.abc import Callable
from functools import partial
from pathlib import Path

import numpy as np
from cryptography.hazmat.primitives.ciphers.aead import AESSIV

from fleettune.coordinator.admission.planning import smallest_plan_bytes
from fleettune.device.examples.backlog import Backlog
from fleettune.device.examples.database import Database
from fleettune.device.examples.encoding import encoder
from fleettune.device.examples.following import follow
from fleettune.device.examples.sources import Source
from fleettune.device.training.fingerprint import fingerprint
from fleettune.device.training.gradient import Sketcher
from fleettune.lab.emulator.devices.process import DeviceProcess
from fleettune.lab.emulator.devices.status_table import OVER_CAP_CODE, RESTART_CODE, StatusTable
from fleettune.lab.emulator.disks import replace_disk
from fleettune.lab.emulator.meter import status_bytes
from fleettune.lab.emulator.share import Share
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import BaseModel
from fleettune.model.config import ModelConfig
from fleettune.model.halves import DeviceHalf
from fleettune.model.parts import identity_of
from fleettune.model.recipe import Recipe
from fleettune.ops.capacity.device_kinds import MEMORY_MB
from fleettune.orphans import die_with
from fleettune.wire.identity import Authority

_HEAP_BYTES = 2 << 20
"""The part of the fixed cost that cannot be measured beforehand: connections and their buffers."""
_SCANNER_HEADROOM = 1.25


def fork_devices(share: Share, status_table: StatusTable, tap: int | None) -> None:
    os.environ["no_proxy"] = "*"
    deployment, authority = share.deployment, Authority.load(share.deployment.authority)
    credentials = [authority.issue("device", spec.id) for spec in share.devices]
    _shared = encoder(deployment.model_folder, deployment.token_limit)  # while this holds it, no device loads its own
    _warm(BaseModel(deployment.model_folder), deployment.token_limit)
    gc.collect()
    fixed_bytes = status_bytes(os.getpid(), "VmData") + _HEAP_BYTES
    # The weights that every device needs are shared too, but come out of its own allowance.
    _warm(base := BaseModel(deployment.model_folder), deployment.token_limit)
    scale = _bytes_per_mb(base.config, deployment.recipe, deployment.token_limit)
    coordinators = [server.address for server in deployment.of_role("coordinator")]
    life = DeviceProcess(share, status_table, base, coordinators, fixed_bytes, scale, tap)
    gc.freeze()

    living: dict[int, int] = {}

    def start(index: int) -> None:
        pid = status_table.rows["pid"][index] = _fork(partial(life.live, index, credentials[index]))
        living[pid] = index

    for index in range(len(share.devices)):
        start(index)
    while living:
        pid, status = os.wait()
        index, code = living.pop(pid), os.waitstatus_to_exitcode(status)
        spec, row = share.devices[index], status_table.rows[index]
        row["pid"] = 0
        if code != RESTART_CODE:
            row["exit_code"] = code
            continue
        if spec.restart_disk != "same":
            replace_disk(share.device_folder(spec), life.old_disk(spec) if spec.restart_disk == "old" else None)
        start(index)


def _fork(work: Callable[[], None]) -> int:
    parent = os.getpid()
    if pid := os.fork():
        return pid
    code = 1
    try:
        die_with(parent)
        os.nice(19)  # a real device has its own processor, so hundreds of these must not starve a server beside them
        work()
        code = 0
    except MemoryError:
        code = OVER_CAP_CODE
    except Exception:
        traceback.print_exc()
    finally:
        os._exit(code)


def _warm(base: BaseModel, token_limit: int) -> None:
    """Runs what every device will, so that no device pays for the imports, tables and buffers that this leaves."""
    with tempfile.TemporaryDirectory() as folder:
        database, source = Database(Path(folder)), Source("warm", lambda: [("Warm up.", "Done.")] * 64)
        followed = follow(database, lambda: [source], "append")
        backlog = Backlog(followed, 1, partial(encoder, base.folder, token_limit), token_limit)
        backlog.select(most_held_back=0)
    examples = backlog.examples
    AESSIV(bytes(32)).encrypt(b"a list", None)
    fingerprint(Sketcher(base), [examples[0]])
    np.unique([0])  # it imports `numpy.ma`, and so does `np.isin` for all but short arrays
    identity_of(base)
    half = DeviceHalf(base, initial_adapter(base.config, 1), cut=1, rank=1, exact=False)
    half.backward(half.forward(next(examples.batches(0, 64, 8, token_limit))))


def _bytes_per_mb(config: ModelConfig, recipe: Recipe, token_limit: int) -> float:
    """The scale of a workload's `memory_mb`, at which a scanner just fits the smallest plan, whatever the model."""
    return _SCANNER_HEADROOM * smallest_plan_bytes(config, recipe, token_limit) / MEMORY_MB["scanner"]


if __name__ == "__main__":
    fork_devices(Share.from_arguments(*sys.argv[1:4]), StatusTable(json.loads(sys.argv[4])), json.loads(sys.argv[5]))
