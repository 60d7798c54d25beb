"""One timed night of the checkout in the current folder, in figures that mean the same at any commit.

It imports nothing of Fleettune's, so that one copy can time an old checkout and a new one in turn:

    python /path/to/busy_servers.py WORKLOAD --split-servers 6
"""

import csv
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

FLEETTUNE = ".venv/bin/fleettune"
REPORTED = (
    "tokens_per_s_per_server_core",
    "tokens_per_server_cpu_s",
    "server_cores",
    "seconds",
    "tokens_merged",
    "examples_merged",
    "cpu_seconds",
    "peak_mb",
    "most_training_at_once",
    "why_closed",
)


def figures(workload: Path, run: Path) -> dict[str, Any]:
    [night] = json.loads((run / "report.json").read_text())["nights"]
    ledger = [json.loads(line) for line in (run / "ledger.jsonl").read_text().splitlines()]
    opened_at = next(line["t"] for line in ledger if line["kind"] == "opened")
    updates = [line for line in ledger if line["kind"] == "update" and line["device"] and not line["carried"]]
    with (workload / "devices.csv").open() as rows:
        normal = {row["id"] for row in csv.DictReader(rows) if float(row["slowdown"]) == 1 and not row["silent_at"]}
    bulk_s = _time_of(0.95, updates) - opened_at
    last_normal_s = max(update["t"] for update in updates if update["device"] in normal) - opened_at
    cpu = night["cpu_seconds"]
    split_servers = len({line["server"] for line in ledger if line["kind"] == "leg"})
    bulk_tokens = sum(update["tokens"] for update in updates if update["t"] - opened_at <= bulk_s)
    return {name: night[name] for name in REPORTED} | {
        "tokens_per_s_per_server_core_to_95": round(bulk_tokens / bulk_s / night["server_cores"], 1),
        "tokens_to_95": bulk_tokens,
        "coverage": {name: night["coverage"][name] for name in ("normal_in_full", "slow_in_part", "examples")},
        "seconds_to": {share: round(_time_of(share / 100, updates) - opened_at, 1) for share in (25, 50, 80, 90, 95)},
        "seconds_to_last_normal": round(last_normal_s, 1),
        "split_busy_share": night.get("split_busy_share"),
        "split_cpu_share_of_night": round(cpu["split"] / split_servers / night["seconds"], 3),
        "tail_share": round(max(0.0, last_normal_s - bulk_s) / night["seconds"], 3),
        "coordinator_cpu_share": round(cpu["coordinator"] / (sum(cpu.values()) - cpu["device"]), 4),
        "median_step_ms": night["latency_ms"]["step"]["median"],
    }


def _time_of(share: float, updates: list[dict[str, Any]]) -> float:
    left = share * sum(update["examples"] for update in updates)
    return next(float(update["t"]) for update in updates if (left := left - update["examples"]) <= 0)


def main(workload: str, *options: str) -> None:
    for name in ("OPENBLAS_CORETYPE", "OPENBLAS_L2_SIZE"):
        os.environ.pop(name, None)
    with tempfile.TemporaryDirectory() as folder:
        run, started = Path(folder, "run"), time.monotonic()
        emulate = [FLEETTUNE, "emulate", workload, f"--out={run}", "--no-capture", *options]
        subprocess.run(emulate, check=True, stdout=sys.stderr)
        measured = figures(Path(workload), run) | {"command_s": round(time.monotonic() - started)}
        print(json.dumps(measured, separators=(",", ":")), flush=True)
        subprocess.run([FLEETTUNE, "score", run, "--losses-only"], check=True, stderr=subprocess.STDOUT)


if __name__ == "__main__":
    main(*sys.argv[1:])
