"""Writes a finished run's report."""

import json
from pathlib import Path

from fleettune.console.figures import Figures, Run, figures


def write_report(folder: Path) -> Figures:
    report = figures(Run(folder))
    (folder / "report.json").write_text(json.dumps(report, indent=1) + "\n")
    return report
