"""The memory cap, tried by devices whose night does nothing but allocate."""

import subprocess
import sys
import time

import pytest

from fleettune.lab.emulator.devices.status_table import OVER_CAP_CODE, StatusTable
from fleettune.lab.emulator.messages import Phase, Stage
from fleettune.lab.emulator.sizing import one_machine
from fleettune.lab.workloads.spec import Workload
from fleettune.ops.launch.children import ONE_THREAD
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.launch.writing import as_toml
from fleettune.wire.identity import Authority
from tests.support.emulation import calm_workload, trouble_devices

GREEDY_FORK_SERVER = """
import runpy
from fleettune.device.program import Device

Device.night = lambda self, after: bytearray(int(float(self._kind) * self._memory_bytes))
Device.morning = lambda self, in_turn: None
runpy.run_module("fleettune.lab.emulator.devices.fork_server", run_name="__main__")
"""


@pytest.mark.parametrize("memory_mb", [1024, 8192, 24576])
def test_a_device_that_exceeds_its_cap_ends_and_one_that_does_not_goes_on(tmp_path, monkeypatch, memory_mb):
    for name, value in ONE_THREAD.items():  # as the emulator starts it; BLAS's threads would count as fixed cost
        monkeypatch.setenv(name, value)
    workload = calm_workload(tmp_path / "workload", devices=2, examples=5)
    trouble_devices(workload, [{"kind": share_used, "memory_mb": memory_mb} for share_used in (0.9, 1.2)])
    deployment = Deployment.of({"machines": [one_machine(Workload.read(workload), 7400, {})]}, tmp_path, "")
    (tmp_path / "cluster.toml").write_text(as_toml(deployment))
    Authority.create(deployment.authority)
    status_table = StatusTable.create(devices=2, nights=1)
    status_table.announce(Stage(1, Phase.OPEN))
    arguments = [tmp_path, workload, "127.0.0.1", str(status_table.descriptors), "null"]
    with subprocess.Popen(
        [sys.executable, "-c", GREEDY_FORK_SERVER, *arguments], pass_fds=status_table.descriptors
    ) as fork_server:
        while fork_server.poll() is None and not (status_table.rows["stopped"] | status_table.rows["exit_code"]).all():
            time.sleep(0.05)
        status_table.announce(Stage(1, Phase.SETTLED))
    status_table.close()
    assert status_table.rows["exit_code"].tolist() == [0, OVER_CAP_CODE]
    assert status_table.rows["finished"].tolist() == [1, 0]


ASKS_FOR_ITS_FINGERPRINT_AGAIN = """
import sys
from pathlib import Path
from fleettune.device.examples.encoding import Examples
from fleettune.device.training.fingerprint import Fingerprints
from fleettune.lab.emulator.devices.fork_server import BaseModel, Sketcher, _warm, encoder
from fleettune.model.base import SMALL_MODEL

_warm(base := BaseModel(SMALL_MODEL), 192)
shared, examples = set(sys.modules), Examples.of([(str(n), "Done.") for n in range(64)], encoder(SMALL_MODEL, 192))
for _ in range(2):
    Fingerprints(Sketcher(base), Path("fingerprint")).latest(examples, 0, 64)
print(*sys.modules.keys() - shared)
"""


def test_a_device_that_calls_again_pays_for_no_import_out_of_its_allowance(tmp_path):
    assert not subprocess.check_output([sys.executable, "-c", ASKS_FOR_ITS_FINGERPRINT_AGAIN], cwd=tmp_path).split()
