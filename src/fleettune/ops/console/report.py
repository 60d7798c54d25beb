"""Writes a finished run's report: `report.json` for a script, and `report.html` for a person."""

import json
from pathlib import Path

from fleettune.ops.console import charts
from fleettune.ops.console.figures import Figures, Run, figures
from fleettune.ops.console.pages import render


def write_report(folder: Path, run: Run) -> Figures:
    report = figures(run)
    (folder / "report.json").write_text(json.dumps(report, indent=1) + "\n")
    nights = [_drawn(run, night) for night in report["nights"]]
    page = render("report.html", run.title, report=report, nights=nights)
    (folder / "report.html").write_text(page, encoding="utf-8")
    return report


def _drawn(run: Run, night: Figures) -> Figures:
    trend = run.trends.nights[night["night"]]
    faults = [(fault["at_s"], f"{fault['action']} {fault['role']}") for fault in night["faults"]]
    usable = sum(device["examples_usable"] for device in night["devices"].values())
    plots = charts.night_plots(trend, night["seconds"], usable, faults)
    return night | {"trend": trend, "plots": plots, "dots": charts.fingerprint_map(trend)}
