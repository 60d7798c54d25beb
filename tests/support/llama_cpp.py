"""The real programs of llama.cpp."""

import shutil
import subprocess

import pytest


def need(program: str) -> None:
    if not shutil.which(program):
        pytest.skip(f"{program} is not installed; .ci/run gets llama.cpp from conda-forge")


def run(program: str, *arguments: object) -> str:
    need(program)
    done = subprocess.run([program, *map(str, arguments)], capture_output=True, stdin=subprocess.DEVNULL, timeout=300)
    assert done.returncode == 0, done.stderr.decode(errors="replace")[-2000:]
    return done.stdout.decode(errors="replace")
