"""First nights of real text on the running system: how many devices end with their task, and what mistakes cost.

python -m benchmarks.clusters.nights OUT TASK=SHARE,... [--seed N] [--devices N] [--examples N] [--drift SHARE]
"""

import csv
import json
import os
import subprocess
import sys
from collections import Counter
from collections.abc import Mapping
from pathlib import Path

import click

from benchmarks.clusters import corpora
from fleettune.lab.workloads.fleet import Member, Scenario
from fleettune.lab.workloads.writer import write_workload

JUDGED = 20
"""A device with fewer examples is left out of the accuracy."""


def paired(tasks: Mapping[str, str], homes: Mapping[str, str]) -> dict[str, str]:
    """Tasks and clusters one to one, so that neither lumping nor splitting pays."""
    pairs: dict[str, str] = {}
    for (task, cluster), _ in Counter((task, homes[device]) for device, task in tasks.items()).most_common():
        if task not in pairs and cluster not in pairs.values():
            pairs[task] = cluster
    return pairs


def legs_late(scenario: Scenario, ledger: list[dict], homes: Mapping[str, str]) -> list[int]:
    """For each device that drifts, its legs that begin after the drift and are not in the cluster that it ends in."""
    days = {each.id: each.day(1) for each in (Member(scenario, row) for row in range(scenario.devices))}
    late = {device: 0 for device in homes if days[device].after}
    for leg in (line for line in ledger if line["kind"] == "leg" and line["device"] in late):
        device = leg["device"]
        late[device] += leg["position"] >= days[device].before and leg["cluster"] != homes[device]
    return list(late.values())


def judge(scenario: Scenario, workload: Path, run: Path) -> dict[str, object]:
    devices = json.loads((run / "report.json").read_text())["nights"][0]["devices"]
    with (workload / "truth.csv").open() as file:
        tasks = {row["id"]: row["last_task"] for row in csv.DictReader(file)}
    tasks = {device: task for device, task in tasks.items() if devices[device]["examples_usable"] >= JUDGED}
    homes = {device: devices[device]["cluster"] for device in tasks}
    pairs = paired(tasks, homes)
    ledger = [json.loads(line) for line in (run / "ledger.jsonl").read_text().splitlines()]
    return {
        "right": round(sum(pairs.get(task) == homes[device] for device, task in tasks.items()) / len(tasks), 3),
        "founded": sum(len(line["founded"]) for line in ledger if line["kind"] == "regrouped"),
        "clusters": len(set(homes.values())),
        "right by task": {
            task: f"{sum(homes[d] == pairs.get(task) for d in tasks if tasks[d] == task)} of {count}"
            for task, count in Counter(tasks.values()).items()
        },
        "drifters by legs late": dict(Counter(legs_late(scenario, ledger, homes))),
    }


def name_kinds_by_task(workload: Path, scenario: Scenario) -> None:
    members = [Member(scenario, row) for row in range(scenario.devices)]
    rows = [each.columns() | {"kind": f"c{1 + scenario.task_names.index(each.task)}"} for each in members]
    with (workload / "devices.csv").open("w", newline="") as file:
        table = csv.DictWriter(file, list(rows[0]))
        table.writeheader()
        table.writerows(rows)


@click.command()
@click.argument("out", type=Path)
@click.argument("tasks")
@click.option("--seed", default=0)
@click.option("--devices", default=120)
@click.option("--examples", default=250)
@click.option("--drift", default=0.05)
@click.option("--true-clusters", is_flag=True, help="Tell the coordinators the truth, for comparison.")
def main(out: Path, tasks: str, true_clusters: bool, **settings: float) -> None:
    shares = {name: float(share) for name, _, share in (each.partition("=") for each in tasks.split(","))}
    scenario = Scenario(tasks=shares, links=False, slow=0, silent=0, heldout=500, **settings)
    workload, run = out / "workload", out / "run"
    write_workload(workload, scenario, {name: corpora.load(name, scenario.seed, scenario.depots) for name in shares})
    fleettune, environment = (sys.executable, "-m", "fleettune"), dict(os.environ)
    if true_clusters:
        name_kinds_by_task(workload, scenario)
        environment |= {"PYTHONPATH": str(Path(__file__).parent / "true_clusters"), "TASKS": str(len(shares))}
    emulate = [*fleettune, "emulate", workload, "--out", run, "--split-servers=2"]
    subprocess.run(emulate, check=True, capture_output=True, env=environment)
    is_sound = subprocess.run([*fleettune, "audit", run], capture_output=True, check=False).returncode == 0
    scores = subprocess.run([*fleettune, "score", run, "--losses-only", "--json"], capture_output=True, check=True)
    losses = {task: round(each["loss"], 3) for task, each in json.loads(scores.stdout)["nights"][0]["tasks"].items()}
    figures = {**judge(scenario, workload, run), "promises held": is_sound, "losses": losses}
    click.echo(json.dumps({"tasks": tasks, **settings, "true clusters": true_clusters, **figures}))


if __name__ == "__main__":
    main()
