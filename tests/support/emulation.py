"""Small workloads, and the `fleettune` command as a person runs it."""

import csv
import json
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

from fleettune.lab.workloads import kestrel
from fleettune.lab.workloads.fleet import Scenario
from fleettune.lab.workloads.writer import write_workload
from tests.support.tiers import skip_if_quick


def calm_workload(folder: Path, shard: tuple[int, int] = (0, 1), **settings) -> Path:
    calm = {"links": False, "slow": 0, "silent": 0, "drift": 0, "broken": 0, "heldout": 10, "tasks": {"damage": 1}}
    scenario = Scenario(**calm | settings)
    write_workload(folder, scenario, {name: kestrel.load(name, 0, 12) for name in scenario.task_names}, shard)
    return folder


def trouble_devices(workload: Path, columns: Sequence[dict]) -> list[str]:
    """Gives the first devices these columns, and returns their ids."""
    with (workload / "devices.csv").open() as file:
        rows = list(csv.DictReader(file))
    for row, changes in zip(rows, columns, strict=False):
        row |= changes
    with (workload / "devices.csv").open("w") as file:
        table = csv.DictWriter(file, list(dict.fromkeys(name for row in rows for name in row)))
        table.writeheader()
        table.writerows(rows)
    return [row["id"] for row in rows[: len(columns)]]


def add_faults(workload: Path, *faults: dict) -> None:
    with (workload / "workload.toml").open("a") as file:
        for fault in faults:
            file.write("\n[[faults]]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in fault.items()))


def start(*arguments: object) -> subprocess.Popen[str]:
    skip_if_quick()
    command = [sys.executable, "-m", "fleettune", *map(str, arguments)]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def succeed(process: subprocess.Popen[str]) -> str:
    try:
        output, _ = process.communicate()
    finally:
        process.kill()
    assert process.returncode == 0, output
    return output


def history(run: Path, device: str, event: str) -> list[dict]:
    lines = map(json.loads, (run / "devices" / device / "history.jsonl").read_text().splitlines())
    return [line for line in lines if line["event"] == event]
