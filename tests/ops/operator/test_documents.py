"""The reference is complete, and the files in deploy/ pass their own tools."""

import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from fleettune.cli import COMMANDS
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.launch.reading import table_schema
from fleettune.wire.refusals import Reason

ROOT = Path(__file__).parents[3]


def rows(section: str) -> set[str]:
    text = (ROOT / "docs/reference.md").read_text().partition(f"## {section}\n")[2].partition("\n## ")[0]
    return set(re.findall(r"^\| `([\w.]+)` \|", text, re.MULTILINE))


def check(tool: str, *arguments: object) -> str:
    if not shutil.which(tool):
        pytest.skip(f"{tool} is not installed; .ci/run says which package has it")
    done = subprocess.run([tool, *map(str, arguments)], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stderr


def test_the_reference_lists_every_setting_and_no_other():
    settings = set()
    for name, schema in table_schema(Deployment, []).items():
        path = [name, 0] if "$ref" in schema.get("items", ()) else [name] if "$ref" in schema else None
        settings |= {f"{name}.{key}" for key in table_schema(Deployment, path)} if path else {name}
    assert rows("Settings") == settings


def test_the_reference_lists_every_refusal_and_every_command_of_the_operator():
    assert rows("Refusals") == set(Reason)
    commands = {name for name, module in COMMANDS.items() if ".operator." in module or ".device." in module}
    assert commands <= set(re.findall(r"`fleettune ([\w-]+)`", (ROOT / "docs/reference.md").read_text()))


def test_each_alert_leads_to_a_section_of_the_runbook():
    headings = re.findall(r"^## (.*)", (ROOT / "docs/runbook.md").read_text(), re.MULTILINE)
    alerts = (ROOT / "deploy/alerts.yml").read_text()
    links = re.findall(r"runbook: ([\w-]+)", alerts)
    assert len(links) == alerts.count("- alert:")
    assert set(links) <= {heading.lower().replace(" ", "-") for heading in headings}


def test_the_alerts_are_valid_and_fire_when_they_should():
    check("promtool", "check", "rules", ROOT / "deploy/alerts.yml")
    check("promtool", "test", "rules", Path(__file__).with_name("alerts.test.yml"))


def test_the_systemd_units_are_valid(tmp_path):
    for unit in (ROOT / "deploy").glob("fleettune*"):
        (tmp_path / unit.name).write_text(
            unit.read_text().replace("/opt/fleettune/bin", str(Path(sys.executable).parent))
        )
    assert "fleettune" not in check("systemd-analyze", "verify", *tmp_path.iterdir())
