"""What 5% of hostile devices cost each task, against a night that leaves those devices out.

    python -m benchmarks.robustness.hostile FOLDER [-- OPTIONS OF fleettune workload]

The night without them runs twice, to show the noise. It exits with 1 if a poison costs a task more than 0.04 in
held-out loss, or if an audit fails. A night that is already in FOLDER is not run again.
"""

import json
import shutil
import subprocess
import sys
from pathlib import Path
from statistics import fmean

import click

from benchmarks.nights import fleettune, last_json, night_of
from fleettune.lab.workloads.poisons import POISONS
from tests.promises.emulated.trials import rewrite_devices

ALLOWED_LOSS = 0.04
ONE_IN = 20
LEFT_OUT = ("left_out", "left_out_again")


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(path_type=Path, resolve_path=True))
@click.argument("options", nargs=-1)
@click.option("--poison", "poisons", type=click.Choice(list(POISONS)), multiple=True, help="[default: each in turn]")
@click.option("--split-servers", type=int, help="[default: as the emulator chooses]")
def main(folder: Path, options: tuple[str, ...], poisons: tuple[str, ...], split_servers: int | None) -> None:
    if not (workload := folder / "workload").exists():
        fleet = "--devices=320", "--examples=900", "--drift=0", *options
        subprocess.run(fleettune("workload", workload, *fleet), check=True, stdout=sys.stderr)
    servers = [f"--split-servers={split_servers}"] if split_servers else []
    clean = [night(workload, folder, case, servers) for case in LEFT_OUT]
    usual = {task: fmean(each["losses"][task] for each in clean) for task in clean[0]["losses"]}
    failed = False
    for case in (*LEFT_OUT, *(poisons or POISONS)):
        figures = clean[LEFT_OUT.index(case)] if case in LEFT_OUT else night(workload, folder, case, servers)
        cost = max(figures["losses"][task] - loss for task, loss in usual.items())
        failed |= not (cost <= ALLOWED_LOSS and figures["audit_passed"])
        print(json.dumps({"case": case, "worst_cost": round(cost, 4), **figures}), flush=True)
    sys.exit(failed)


def night(clean: Path, folder: Path, case: str, servers: list[str]) -> dict:
    workload, run = folder / case / "workload", folder / case / "run"
    if not (run / "report.json").exists():
        shutil.rmtree(folder / case, ignore_errors=True)
        with rewrite_devices(shutil.copytree(clean, workload)) as rows:
            for row in rows[::ONE_IN]:
                if case in LEFT_OUT:
                    (workload / "data" / row["id"] / "night-1.jsonl").unlink()
                else:
                    row["behaviour"] = case
        subprocess.run(fleettune("emulate", workload, f"--out={run}", *servers), check=True, stdout=sys.stderr)
    [scores] = last_json(*fleettune("score", run, "--losses-only", "--json"))["nights"]
    report = night_of(run)
    hostile = sorted(report["devices"])[::ONE_IN]
    return {
        "losses": {task: round(row["loss"], 4) for task, row in scores["tasks"].items()},
        "clustered_rightly": report["clustering"]["accuracy"],
        "seconds": round(report["seconds"]),
        "examples_merged": report["examples_merged"],
        "hostile_examples_merged": sum(report["devices"][name]["examples_merged"] for name in hostile),
        "audit_passed": subprocess.run(fleettune("audit", run), stdout=sys.stderr).returncode == 0,
    }


if __name__ == "__main__":
    main()
