"""An emulated run's report: a real night's, with the devices' histories and the workload's true tasks added."""

from contextlib import suppress
from pathlib import Path

from fleettune.errors import UserError
from fleettune.lab.scoring.truth import read_days
from fleettune.ops.console.figures import Figures, Run
from fleettune.ops.console.report import write_report
from fleettune.ops.transcript.history import histories
from fleettune.ops.transcript.lines import Transcript
from fleettune.ops.transcript.run_info import RunInfo


def report_run(folder: Path) -> Figures:
    emulation, ledger = RunInfo.read(folder), Transcript.read(folder / "ledger.jsonl")
    tasks = _true_tasks(Path(emulation.workload)) if emulation.workload else {}
    return write_report(folder, Run(emulation, ledger, histories(folder), tasks=tasks))


def _true_tasks(workload: Path) -> dict[int, dict[str, str]]:
    """For each night, the task on which each device ended it."""
    tasks: dict[int, dict[str, str]] = {}
    with suppress(UserError):  # a workload need not say
        for day in read_days(workload):
            tasks.setdefault(day.night, {})[day.device] = day.last_task
    return tasks
