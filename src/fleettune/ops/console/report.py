"""Writes a report: `report.json` for a script, and `report.html` for a person."""

import json
from itertools import count
from pathlib import Path

import jinja2

from fleettune.ops.console import charts, tables
from fleettune.ops.console.figures import Figures, Nights, night_figures
from fleettune.ops.console.pages import render
from fleettune.ops.transcript import lines


def write_night(reports: Path, nights: Nights, number: int) -> Path:
    """Writes one night's report into a folder of its own, which it returns.

    A restore uses rounds' numbers again, so a night is known by its times. Another's report moves to `earlier/`.
    """
    folder, night = tables.report_folder(reports, number), nights.night(number)
    times = b"%r\n" % [line.t for line in night.lines if isinstance(line, lines.Opened | lines.Closed | lines.Review)]
    mark = reports / f".{folder.name}.times"
    if (folder / "report.json").exists() and not (mark.exists() and mark.read_bytes() == times):
        (earlier := reports / "earlier").mkdir(exist_ok=True)
        places = (earlier / f"{folder.name}.{copy}" for copy in count(1))
        folder.rename(next(place for place in places if not place.exists()))
    folder.mkdir(parents=True, exist_ok=True)
    mark.write_bytes(times)
    write_report(folder, nights, {"name": f"round {number}", "nights": [night_figures(nights, number)]})
    return folder


def write_report(folder: Path, nights: Nights, report: Figures, page: str | jinja2.Template = "report.html") -> None:
    (folder / "report.json").write_text(json.dumps(report, indent=1) + "\n")
    drawn = [_drawn(nights, night) for night in report["nights"]]
    morning = nights.mornings[drawn[-1]["night"]] if drawn else None
    html = render(page, nights.title, report=report, nights=drawn, morning=morning)
    (folder / "report.html").write_text(html, encoding="utf-8")


def _drawn(nights: Nights, night: Figures) -> Figures:
    trend = nights.trends.nights[night["night"]]
    faults = [(fault["at_s"], f"{fault['action']} {fault['role']}") for fault in night.get("faults", ())]
    usable = sum(device["examples_usable"] for device in night["devices"].values())
    plots = charts.night_plots(trend, night["seconds"], usable, faults)
    return night | {"trend": trend, "plots": plots}
