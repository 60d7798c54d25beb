"""Writes an emulated run's report from the files in its folder."""

from contextlib import suppress
from pathlib import Path

from fleettune.errors import UserError
from fleettune.lab.report.figures import emulated_night
from fleettune.lab.report.mornings import emulated_morning
from fleettune.lab.report.testimony import hear_devices
from fleettune.lab.runs.history import histories
from fleettune.lab.runs.run_info import RunInfo
from fleettune.lab.scoring.truth import read_days
from fleettune.ops.console.figures import Figures, Nights
from fleettune.ops.console.pages import template_of
from fleettune.ops.console.report import write_report
from fleettune.ops.transcript import lines


def report_run(folder: Path) -> Figures:
    emulation, ledger = RunInfo.read(folder), lines.Transcript.read(folder / "ledger.jsonl")
    tasks = _true_tasks(Path(emulation.workload)) if emulation.workload else {}
    titles = {line.cluster: line.label for line in ledger.of(lines.Named)}
    nights = Nights(ledger, emulation.devices, lambda cluster: titles.get(cluster) or cluster)
    testimonies = hear_devices(nights, emulation.nights, histories(folder / "devices"))
    for night in emulation.nights:
        nights.mornings[night.night] = emulated_morning(nights, night.night, testimonies[night.night])
    report: Figures = {"name": emulation.name, "workload": emulation.workload, "cores": emulation.cores}
    report["nights"] = [
        emulated_night(nights, night, testimonies[night.night], emulation, tasks.get(night.night))
        for night in emulation.nights
    ]
    write_report(folder, nights, report, template_of(__package__, "emulation.html"))
    return report


def _true_tasks(workload: Path) -> dict[int, dict[str, str]]:
    """For each night, the task on which each device ended it."""
    tasks: dict[int, dict[str, str]] = {}
    with suppress(UserError):  # a workload need not say
        for day in read_days(workload):
            tasks.setdefault(day.night, {})[day.device] = day.last_task
    return tasks
