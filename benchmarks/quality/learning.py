"""Prints the tables of `results/learning.md` and draws its picture, from the raw files. It needs matplotlib.

python -m benchmarks.quality.learning
"""

import json
from pathlib import Path
from typing import NamedTuple

import numpy as np
from matplotlib.figure import Figure

from fleettune.lab.scoring.efficiency import Point, worth

RESULTS = Path(__file__).parents[1] / "results"
DRAWN = {"python": "Next line of Python", "prose": "Next line of prose", "damage": "Damage notes (made up)"}
DESIGNS = {"first": ("a server half for each device", "#999999"), "shared": ("shared server half", "#1f6fb2")}


class Result(NamedTuple):
    design: str
    workload: str
    task: str
    merged: int
    loss: float

    @property
    def devices(self) -> int:
        return int(self.workload.rpartition("-")[2])


def read_results() -> list[Result]:
    """Each night is a folder, `DESIGN/WORKLOAD`."""
    return [
        Result(path.parts[-3], path.parts[-2], task, score["examples_merged"], score["loss"])
        for design in DESIGNS
        for path in sorted((RESULTS / "learning" / design).glob("*/score.json"))
        for task, score in json.loads(path.read_text())["nights"][0]["tasks"].items()
    ]


def read_curves() -> dict[str, dict[str, list[Point]]]:
    workloads = json.loads((RESULTS / "learning" / "references.json").read_text())
    return {
        workload: {task: [Point(*point) for point in curve] for task, curve in tasks.items()}
        for workload, tasks in workloads.items()
    }


def print_table(results: list[Result], curves: dict[str, dict[str, list[Point]]]) -> None:
    print("| design | workload | task | examples merged | loss | data efficiency |", "| --- " * 6 + "|", sep="\n")
    for each in results:
        pooled = worth(each.loss, curves[each.workload][each.task])
        share = f"{pooled.examples / each.merged:.0%}" if pooled.examples else "flat"
        mark = "*" * (pooled.basis == "extrapolated")
        print(f"| {each.design} | {each.workload} | {each.task} | {each.merged:,} | {each.loss:.3f} | {share}{mark} |")


def draw(results: list[Result], curves: dict[str, dict[str, list[Point]]]) -> None:
    figure = Figure(figsize=(9, 2.9), layout="constrained")
    for axes, (task, title) in zip(figure.subplots(1, len(DRAWN)), DRAWN.items(), strict=True):
        nights = [
            each for each in results if each.task == task and each.workload.endswith(("depots-320", "depots-3200"))
        ]
        for design, (label, colour) in DESIGNS.items():
            own = sorted((each.devices, each.loss) for each in nights if each.design == design)
            axes.plot(*zip(*own, strict=True), "o-", color=colour, label=label)
        halves = {each.devices: _loss_at(each.merged / 2, curves[each.workload][task]) for each in nights}
        axes.plot(*zip(*sorted(halves.items()), strict=True), "k:", label="half of the examples, in one place")
        axes.set(title=title, xscale="log", xlabel="devices")
        axes.set_xticks([320, 3200], ["320", "3,200"])
        axes.minorticks_off()
        axes.spines[["top", "right"]].set_visible(False)
    figure.axes[0].set_ylabel("held-out loss")
    figure.legend(*figure.axes[0].get_legend_handles_labels(), loc="outside lower center", ncols=3, frameon=False)
    figure.savefig(RESULTS / "learning.png", dpi=110, metadata={"Software": None})


def _loss_at(examples: float, curve: list[Point]) -> float:
    return float(np.interp(np.log(examples), np.log([each.examples for each in curve]), [each.loss for each in curve]))


if __name__ == "__main__":
    print_table(results := read_results(), curves := read_curves())
    draw(results, curves)
