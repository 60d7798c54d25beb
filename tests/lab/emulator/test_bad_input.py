import subprocess
import sys
from unittest.mock import AsyncMock

import pytest
from click.testing import CliRunner

from fleettune.cli import main
from fleettune.errors import UserError
from fleettune.lab.emulator import emulation
from tests.support.emulation import add_faults, calm_workload, trouble_devices
from tests.support.site import Site

KILL = {"night": 1, "at": 0.5, "role": "split", "action": "kill"}


@pytest.mark.parametrize(
    ("spoil", "options", "message"),
    [
        (lambda w: (w / "workload.toml").unlink(), [], "has no workload.toml"),
        (lambda w: (w / "workload.toml").write_text("nights = "), [], "is not valid TOML"),
        (lambda w: (w / "workload.toml").write_text('name = "a"\nnights = 1'), [], "window_s is missing"),
        (lambda w: (w / "devices.csv").unlink(), [], "devices.csv"),
        (lambda w: (w / "devices.csv").write_text("id,kind,memory_mb\n"), [], "lists no device"),
        (lambda w: trouble_devices(w, [{}, {"memory_mb": "lots"}]), [], "line 3: memory_mb is 'lots'"),
        (lambda w: trouble_devices(w, [{"behaviour": "rude"}]), [], "'duplicate', 'late'"),
        (lambda w: trouble_devices(w, [{"id": "../up"}]), [], "id is '../up'"),
        (lambda w: trouble_devices(w, [{"id": "k00001"}]), [], "lists k00001 2 times"),
        (lambda w: trouble_devices(w, [{"slowdwn": 2}]), [], "slowdwn is unknown: write slowdown"),
        (lambda w: add_faults(w, KILL | {"action": "explode"}), [], "faults[1].action is 'explode'"),
        (lambda w: add_faults(w, KILL | {"night": 2}), [], "set for night 2"),
        (lambda w: add_faults(w, KILL | {"point": "merging"}), [], "choose from stepping, summed"),
        (lambda w: (w / "data").rename(w / "elsewhere"), [], "has no data"),
        (lambda w: None, ["--set", "split.slts=1"], "write slots"),
        (lambda w: None, ["--model", "."], "config.json"),
        (lambda w: None, ["--model", "nowhere"], "nowhere"),
        (lambda w: None, ["--cluster", "nowhere.toml"], "Cannot read nowhere.toml"),
    ],
)
def test_it_gets_one_line_and_nothing_is_written(tmp_path, spoil, options, message):
    spoil(workload := calm_workload(tmp_path / "workload", devices=2, examples=2))
    result = CliRunner().invoke(main, ["emulate", str(workload), "--out", str(tmp_path / "run"), *options])
    assert (result.exit_code, result.output.count("\n")) == (1, 1), result.exception
    assert message in result.output
    assert not (tmp_path / "run").exists()


def test_a_folder_that_holds_something_is_left_alone(tmp_path):
    workload = calm_workload(tmp_path / "workload", devices=2, examples=2)
    before = sorted(workload.rglob("*"))
    assert "is in the way" in CliRunner().invoke(main, ["emulate", str(workload), "--out", str(workload)]).output
    assert sorted(workload.rglob("*")) == before


def test_a_devices_install_has_help_and_is_told_what_a_servers_command_needs():
    absent = ["msgspec", "nats", "psutil", "pydantic", "rich", "safetensors", "uvloop", "torch", "gguf"]
    program = f"import sys; sys.modules.update(dict.fromkeys({absent})); import fleettune.__main__"

    def run(*arguments: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run([sys.executable, "-c", program, *arguments], capture_output=True, text=True)

    assert "emulate" in run("--help").stdout
    assert "pip install 'fleettune[server]'" in run("emulate", "workload", "--out", "run").stderr


def test_with_a_deployment_file_only_the_same_unfinished_run_is_taken_up(tmp_path, monkeypatch):
    async def be_interrupted(*_):
        raise UserError("interrupted")

    def emulate(workload, out) -> str:
        options = ["--out", str(out), "--cluster", str(tmp_path / "site/cluster.toml")]
        return CliRunner().invoke(main, ["emulate", str(workload), *options]).output

    first, second = (calm_workload(tmp_path / f"of{count}", devices=count, examples=2) for count in (2, 3))
    (site := Site(tmp_path / "site")).folder.mkdir()
    site.run("init", "--cores", 2)
    site.edit("emulates_devices = false", "emulates_devices = true")
    monkeypatch.setattr(emulation, "_take_part", be_interrupted)
    assert "in the way" in emulate(first, site.folder)
    assert "interrupted" in emulate(first, tmp_path / "run") and "interrupted" in emulate(first, tmp_path / "run")
    assert "in the way" in emulate(second, tmp_path / "run")

    monkeypatch.setattr(emulation, "_take_part", AsyncMock())
    emulate(first, tmp_path / "run")
    assert "in the way" in emulate(first, tmp_path / "run")
