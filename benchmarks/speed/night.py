"""A whole night on the cores that it is given: its speed, and where the time went."""

import json
import os
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

import click

from benchmarks.nights import Figures, fleettune


def measure(
    workload: Path, run: Path, options: Sequence[str] = (), python: object = sys.executable, float32: bool = False
) -> Figures:
    command = fleettune("emulate", workload, f"--out={run}", "--no-capture", *options, python=python)
    if subprocess.run(command, env=os.environ | {"FLEETTUNE_FLOAT32": "1" * float32}, stdout=sys.stderr).returncode:
        raise click.ClickException("the night failed")
    report = json.loads((run / "report.json").read_text())
    [night] = report["nights"]
    whole_s = night["seconds"] * report["cores"]
    return {
        "tokens a second": night["tokens_merged"] / night["seconds"],
        "tokens a second for each server core": night["tokens_per_s_per_server_core"],
        "tokens": night["tokens_merged"],
        **{f"% of the cores, {role}": 100 * used_s / whole_s for role, used_s in night["cpu_seconds"].items()},
        "audits failed": int(subprocess.run(fleettune("audit", run, python=python), stdout=sys.stderr).returncode != 0),
    }
