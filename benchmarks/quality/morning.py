"""Honest nights with examples held back: the false holds, what measuring costs, and the forecast's error.

    python -m benchmarks.quality.morning FOLDER [the options of `fleettune workload`]

Prints a line of JSON for each night.
"""

import json
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

from benchmarks.nights import fleettune
from fleettune.ops.status.forecast import forecast
from fleettune.ops.status.progress import pace_of
from fleettune.ops.status.trends import Trends
from fleettune.ops.transcript import lines

SHARES = (0.1, 0.25, 0.5, 0.75, 0.9)


def forecasts(ledger: lines.Transcript, night: int) -> Iterator[dict[str, float]]:
    """At some shares of the night: the seconds that were left, the forecast, and that by the fleet's pace alone."""
    ours = lines.Transcript(line for line in ledger.lines if line.night == night)
    opened_at, ended_at = ours.of(lines.Opened)[0].t, ours.of(lines.Update)[-1].t
    moments = [opened_at + share * (ended_at - opened_at) for share in SHARES]
    trends, totals, positions, assigned_at = Trends(), {}, {}, {}
    for line in ledger.lines:
        if moments and line.t > moments[0]:
            now = moments.pop(0)
            left = {name: rest for name, total in totals.items() if (rest := total - positions.get(name, 0)) > 0}
            if pace := pace_of(trends.nights[night], now - opened_at):
                in_leg_s = {name: now - then for name, then in assigned_at.items()}
                said = {"forecast_s": forecast(left, in_leg_s, trends.rates, pace, 1e9).seconds}
                yield {"left_s": ended_at - now, **said, "by_pace_s": sum(left.values()) / pace}
        trends.hear(line)
        if isinstance(line, lines.BacklogReport):
            totals[line.device] = line.total
        elif isinstance(line, lines.Leg):
            assigned_at[line.device] = line.t
        elif isinstance(line, lines.Update):
            assigned_at.pop(line.device, None)
            positions[line.device] = line.position + line.examples


def main(folder: Path, options: list[str]) -> None:
    if not (run := folder / "run").exists():
        emulate = "emulate", folder / "workload", "--out", run, "--split-servers=2"
        for command in ("workload", folder / "workload", "--silent=0", *options), emulate, ("audit", run):
            subprocess.run(fleettune(*command), check=True, stdout=sys.stderr)
    ledger = lines.Transcript.read(run / "ledger.jsonl")
    for night in json.loads((run / "report.json").read_text())["nights"]:
        number, devices = night["night"], night["devices"].values()
        (closed,) = (line for line in ledger.of(lines.Closed) if line.night == number)
        figures = {
            "options": " ".join(options),
            "night": number,
            "seconds": night["seconds"],
            "measuring_s": round(max(line.t for line in ledger.of(lines.Review) if line.night == number) - closed.t, 2),
            "merged": night["examples_merged"],
            "held_back": sum(device["examples_held_back"] for device in devices),
            "in_full": night["coverage"]["normal_in_full"],
            "reviews": [
                {key: each[key] for key in ("cluster", "outcome", "why", "devices")} for each in night["reviews"]
            ],
            "forecasts": [{key: round(value, 1) for key, value in each.items()} for each in forecasts(ledger, number)],
        }
        print(json.dumps(figures))


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2:])
