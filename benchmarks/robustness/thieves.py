"""What stolen devices cost each task, when 1% of the fleet trains on reversed gradients for the whole night.

    python -m benchmarks.robustness.thieves FOLDER [--case NAME]... [-- OPTIONS OF fleettune workload]

A case is a theft, or `honest`, which leaves those devices' data out, or `late`, in which they are honest and come
last. With `+restart`, the owner is killed near the end. It exits with 1 unless each task is released within 0.05 of
its honest loss. A night in FOLDER is not run again.
"""

import json
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click

from benchmarks.nights import fleettune, last_json, night_of
from fleettune.lab.workloads.thefts import THEFTS
from tests.promises.emulated.trials import rewrite_devices

ALLOWED_LOSS = 0.05
SQUATTERS_ONE_IN = 10
"""They act on a server and not on a cluster, and 1% of 40,000 devices are ten for each of forty servers."""
FLEET = "--devices=100", "--examples=100", "--tasks=damage=1", "--declare", "--heldout=2000"
STEADY = "--drift=0", "--silent=0", "--broken=0", "--slow=0", "--no-links"
SERVERS = "--split-servers=1", "--slots=24"
"""As in a large fleet, few devices train at once, so thieves are a large part of a step."""
LATE_S = 90
RESTART = '\n[[faults]]\nnight = 1\nat = 0.97\nrole = "aggregator"\naction = "kill"\nfor_s = 1\n'


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(path_type=Path, resolve_path=True))
@click.argument("options", nargs=-1)
@click.option("--case", "cases", multiple=True, default=[*THEFTS, "honest+restart", "lurking+restart"])
@click.option("--at-once", default=1, help="Nights to run side by side.")
@click.option("--one-in", default=100, help="One device in so many is stolen.")
def main(folder: Path, options: tuple[str, ...], cases: tuple[str, ...], at_once: int, one_in: int) -> None:
    if not (workload := folder / "workload").exists():
        subprocess.run(fleettune("workload", workload, *FLEET, *STEADY, *options), check=True, stdout=sys.stderr)
    honest, failed = {}, False
    with ThreadPoolExecutor(at_once) as pool:
        for figures in pool.map(lambda case: night(workload, folder, case, one_in), ("honest", *cases)):
            honest = honest or figures["losses"]
            cost = max(figures["losses"][task] - loss for task, loss in honest.items())
            failed |= cost > ALLOWED_LOSS or set(figures["outcomes"]) != {"released"}
            print(json.dumps(figures | {"worst_cost": round(cost, 4)}), flush=True)
    sys.exit(failed)


def night(clean: Path, folder: Path, case: str, one_in: int) -> dict:
    workload, run, (theft, _, restarts) = folder / case / "workload", folder / case / "run", case.partition("+")
    if not (run / "report.json").exists():
        shutil.rmtree(folder / case, ignore_errors=True)
        with rewrite_devices(shutil.copytree(clean, workload)) as rows:
            for row in rows[:: SQUATTERS_ONE_IN if theft == "squatting" else one_in]:
                if theft in THEFTS:
                    row |= {"behaviour": theft, "slowdown": 1, "rtt_ms": 0, "mbit_s": 0}
                elif theft == "late":
                    row["join_s"] = LATE_S
                else:
                    (workload / "data" / row["id"] / "night-1.jsonl").unlink()
        with (workload / "workload.toml").open("a") as header:
            header.write(RESTART if restarts else "")
        emulate = fleettune("emulate", workload, f"--out={run}", *SERVERS, "--no-capture")
        subprocess.run(emulate, check=True, stdout=sys.stderr)
    [scores] = last_json(*fleettune("score", run, "--losses-only", "--json"))["nights"]
    report = night_of(run)
    return {
        "case": case,
        "losses": {task: round(row["loss"], 4) for task, row in scores["tasks"].items()},
        "outcomes": [review["outcome"] for review in report["reviews"]],
        "seconds": round(report["seconds"]),
        "examples_merged": report["examples_merged"],
    }


if __name__ == "__main__":
    main()
