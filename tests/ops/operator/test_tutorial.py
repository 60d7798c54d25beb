"""Follows docs/tutorial.md, command by command."""

import os
import re
import shlex
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

from fleettune.lab.emulator.sizing import free_ports
from tests.support import llama_cpp
from tests.support.hub import smollm2

TUTORIAL = Path(__file__).parents[3] / "docs" / "tutorial.md"


def blocks(text: str, language: str) -> str:
    return "".join(re.findall(rf"^```{language}\n(.*?)^```", text, re.MULTILINE | re.DOTALL))


def is_a_device_of(process: psutil.Process, group: int) -> bool:
    with suppress(psutil.Error, ProcessLookupError):
        return os.getpgid(process.pid) == group and "device" in process.cmdline()
    return False


@pytest.mark.slow
def test_the_tutorial_ends_with_an_adapter_that_has_learnt_the_task(tmp_path, monkeypatch):
    smollm2()
    with free_ports() as port, (tmp_path / "output").open("w") as output:
        script = blocks(TUTORIAL.read_text(), "bash").replace("--port 7400", f"--port {port}")
        environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
        shell = subprocess.Popen(
            ["bash", "-ec", script], cwd=tmp_path, env=environment, stdout=output, stderr=output, process_group=0
        )
        try:
            code = shell.wait(900)
            left = [each.cmdline() for each in psutil.process_iter() if is_a_device_of(each, shell.pid)]
        finally:
            with suppress(ProcessLookupError):
                os.killpg(shell.pid, signal.SIGKILL)
    said = (tmp_path / "output").read_text()
    assert code == 0, said
    assert not left
    assert "Round 1 has closed with 1,152 examples saved: every device is done." in said
    assert said.count("384 examples saved, 16 held back to measure with, and 0 left") == 3
    assert re.search(r"of damage is released: the devices vote it [\d.]+% better on 48 held-back examples", said)
    assert "of damage is in anna/adapter." in said
    assert {"repacking line", "drying room"} <= set(said.splitlines())
    assert "Thumbs-down for damage, corrections included: 20% of 900 in round 2." in said
    assert "cold store" in said.splitlines()
    base_loss, loss = (float(re.findall(rf"([\d.]+)  {what}", said)[-1]) for what in ("the base model", "version"))
    assert loss < base_loss / 10

    adapter = tmp_path / "my-deployment" / "my-adapter"
    names = {"adapter_folder": adapter, "prompt": "The big bag arrived torn. Send it to?"}
    exec(blocks((adapter / "README.md").read_text(), "python"), names)
    assert names["answer"] == "repacking line"

    monkeypatch.chdir(adapter.parent)
    assert "express van [end of text]" in llama_cpp.run(*shlex.split(blocks(TUTORIAL.read_text(), "shell")))
