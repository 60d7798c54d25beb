"""What the comparisons share: a workload, a night on it, and the figures that every night gives."""

import json
import os
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

Figures = dict[str, float]
MOSTLY_ONE_TASK = "--easy", "--drift=0", "--tasks=damage=8,chat=1,route=1"
UNHINDERED = "--no-links", "--slow=0", "--silent=0"


def last_json(*command: object, **environment: str) -> Any:
    output = subprocess.run(list(map(str, command)), env=os.environ | environment, stdout=subprocess.PIPE, check=True)
    return json.loads(output.stdout.splitlines()[-1])


def fleettune(*arguments: object, python: object = sys.executable) -> list[str]:
    return [str(python), "-m", "fleettune", *map(str, arguments)]


def workload(folder: Path, *options: str) -> Path:
    """A folder that is already there is used as it is."""
    if not folder.exists():
        subprocess.run(fleettune("workload", folder, *MOSTLY_ONE_TASK, *options), check=True, stdout=sys.stderr)
    return folder


def emulate(workload: Path, run: Path, cores: Sequence[int], python: object = sys.executable) -> subprocess.Popen:
    command = fleettune("emulate", workload, f"--out={run}", "--no-capture", python=python)
    return subprocess.Popen(["taskset", "-c", ",".join(map(str, cores)), *command], stdout=sys.stderr)


def night_of(run: Path) -> dict[str, Any]:
    return json.loads((run / "report.json").read_text())["nights"][0]


def checks(run: Path) -> Figures:
    """The night's length, its coverage and the audit's verdict."""
    night = night_of(run)
    audit = subprocess.run(fleettune("audit", run), stdout=sys.stderr)
    return {
        "seconds": night["seconds"],
        "examples merged, %": 100 * night["coverage"]["examples"],
        "audits failed": int(audit.returncode != 0),
    }
