"""Prints the figures of `results/one-replica/README.md` that no summary holds, and draws them. It needs matplotlib.

python -m benchmarks.quality.full_night
"""

import json
import re
from pathlib import Path

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from fleettune.lab.scoring.efficiency import Point, worth

RESULTS = Path(__file__).parents[1] / "results" / "one-replica"
SIZES = 8, 32, 128, 1000
STEADY = 0.2, 0.7
"""The shares of a night's examples between which its rate is taken."""


def progress(run: Path) -> tuple[np.ndarray, np.ndarray, int]:
    """Seconds, the examples trained by then, and the night's total."""
    rows = re.findall(r"(\d+) s: (\d+) of (\d+)", (run / "progress.txt").read_text().replace(",", ""))
    seconds, trained, totals = np.array(rows, int).T
    return seconds, np.maximum.accumulate(trained), int(totals[-1])


def draw_night(axes: Axes) -> None:
    seconds, trained, _ = progress(RESULTS / "kestrel")
    axes.plot(seconds / 60, trained / 1e6)
    for fault in json.loads((RESULTS / "kestrel" / "summary.json").read_text())["nights"][0]["faults"]:
        axes.axvline(fault["at_s"] / 60, color="#999999", linewidth=0.7)
    axes.set(title="40,000 devices, and four faults", xlabel="minutes", ylabel="million examples trained")


def draw_losses(axes: Axes) -> None:
    rows = [json.loads(line) for line in (RESULTS / "kestrel" / "losses.jsonl").read_text().splitlines()]
    for task, curve in json.loads((RESULTS / "kestrel" / "references.json").read_text())["seed 977"].items():
        own = [(row["examples_trained"], row["loss"]) for row in rows if row["task"] == task]
        [line] = axes.semilogx(*np.array(own).T, marker=".", label=task)
        axes.semilogx(*np.array(curve).T, linestyle=":", color=line.get_color())
        for examples, loss in own:
            pooled = worth(loss, [Point(*point, 0.002) for point in curve])
            print(f"{task}: {loss:.3f} after {examples:,} is worth {pooled.examples / examples:.0%}, {pooled.basis}")
    axes.set(title="Its loss (dotted: pooled AdamW)", xlabel="examples", ylabel="held-out loss")
    axes.legend(frameon=False)


def draw_scaling(axes: Axes) -> None:
    rates = []
    for machines in SIZES:
        seconds, trained, total = progress(RESULTS / "machines" / str(machines))
        first_s, last_s = np.interp(np.multiply(STEADY, total), trained, seconds)
        rates.append((STEADY[1] - STEADY[0]) * total / (last_s - first_s) / machines)
        print(f"{machines} machines: {rates[-1]:.0f} examples a second each, {rates[-1] / rates[0]:.0%}")
    axes.bar([f"{each:,}" for each in SIZES], rates, width=0.6)
    axes.set(title="One core and 40 devices on each", xlabel="machines", ylabel="examples a second for each")


if __name__ == "__main__":
    figure = Figure(figsize=(10, 2.9), layout="constrained")
    for draw, axes in zip((draw_night, draw_losses, draw_scaling), figure.subplots(1, 3), strict=True):
        draw(axes)
        axes.title.set_fontsize(10)
        axes.spines[["top", "right"]].set_visible(False)
    figure.savefig(RESULTS / "full-night.png", dpi=110, metadata={"Software": None})
