"""What one emulated night writes to disk, how many versions it makes, and how long legs wait outside their steps.

    python -m benchmarks.store.night_bytes WORKLOAD RUN [--python PATH] [-- OPTIONS OF EMULATE]

RUN must be on a real disk: Linux counts no writes to a file system in memory.
"""

import json
import statistics
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import click
import psutil

from benchmarks.nights import fleettune


@click.command()
@click.argument("workload", type=Path)
@click.argument("run", type=Path)
@click.argument("options", nargs=-1)
@click.option("--python", default=sys.executable, help="Of the release to measure.")
def main(workload: Path, run: Path, options: tuple[str, ...], python: str) -> None:
    command = fleettune("emulate", workload, f"--out={run}", "--no-capture", *options, python=python)
    emulator, written = subprocess.Popen(command, stdout=sys.stderr), dict[psutil.Process, int]()
    while emulator.poll() is None:
        with suppress(psutil.Error):
            for process in psutil.Process(emulator.pid).children(recursive=True):
                with suppress(psutil.Error):
                    if any("store-" in word for word in process.cmdline()):
                        written[process] = process.io_counters().write_bytes
        time.sleep(0.25)
    if emulator.returncode:
        raise click.ClickException("the night failed")
    [night] = json.loads((run / "report.json").read_text())["nights"]
    waits_s = sorted(wait_s for history in run.glob("devices/*/history.jsonl") for wait_s in _waits_s(history))
    figures = {
        "seconds": night["seconds"],
        "examples": night["examples_merged"],
        "store's GB written": round(sum(written.values()) / 1e9, 3),
        "store's CPU seconds": night["cpu_seconds"]["store"],
        "aggregators' CPU seconds": night["cpu_seconds"]["aggregator"],
        "versions": sum(line["kind"] == "version" for line in _lines(run / "ledger.jsonl")),
        "legs": len(waits_s),
        "seconds outside steps, median": round(statistics.median(waits_s), 1),
        "seconds outside steps, longest": round(waits_s[-1], 1),
        "audits failed": subprocess.run(fleettune("audit", run, python=python), stdout=sys.stderr).returncode,
    }
    click.echo(json.dumps(figures))


def _waits_s(history: Path) -> list[float]:
    """Of each leg: opening it, and waiting for its receipt."""
    lines = _lines(history)
    handed_at = {line.get("leg"): line["t"] for line in lines if line["event"] == "handed"}
    return [line["t"] - handed_at[line["leg"]] - line["seconds"] for line in lines if line["event"] == "trained"]


def _lines(path: Path) -> list[dict]:
    return [json.loads(line) for line in path.read_text().splitlines()]


if __name__ == "__main__":
    main()
