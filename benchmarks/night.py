"""A whole night on the cores that it is given: its speed, where the time went, and how much of it was arithmetic.

    OMP_NUM_THREADS=1 taskset -c 0-7 python benchmarks/night.py [EMULATE'S OPTIONS]

It runs once in int8, if the processor gains by that, and once in float32, and prints one JSON line last. Useful
arithmetic is `footprint`'s count for the merged updates. It is set against all the split servers' processor time, and
always against the float32 rate: in int8 the share compares with that limit, and is not a utilization.
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory
from typing import Any

import click
from step import matrix_rate

from fleettune.device.examples import Examples, encoder
from fleettune.device.sources import jsonl_source
from fleettune.launch.cluster import Cluster
from fleettune.model import footprint, kernels
from fleettune.model.batch import Batch
from fleettune.model.config import ModelConfig

FLEETTUNE = sys.executable, "-m", "fleettune"
FLEET = ["--easy", "--no-links", "--slow=0", "--silent=0", "--drift=0", "--tasks=damage=8,chat=1,route=1"]
FIGURES = "seconds", "tokens_merged", "tokens_per_s", "tokens_per_s_per_server_core", "tokens_per_s_per_core"


def emulate(workload: Path, run: Path, options: tuple[str, ...], float32: bool) -> list[float]:
    """Returns the matrix rates that the cores gave meanwhile, at a cost of under a hundredth of one."""
    command = [*FLEETTUNE, "emulate", str(workload), f"--out={run}", "--no-capture", *options]
    rates = []
    with subprocess.Popen(command, env=os.environ | {"FLEETTUNE_FLOAT32": "1" * float32}, stdout=sys.stderr) as night:
        while night.poll() is None:
            rates.append(matrix_rate())
            time.sleep(1)
    if night.returncode:
        raise click.ClickException("the night failed")
    return rates


def useful_flops(workload: Path, run: Path) -> float:
    cluster = Cluster.load(run / "cluster.toml")
    config, encode = ModelConfig.load(cluster.model), encoder(cluster.model, cluster.token_limit)
    data = {x.parent.name: Examples.of(jsonl_source(x).read(), encode) for x in workload.glob("data/*/night-1.jsonl")}
    lines = [json.loads(line) for line in (run / "ledger.jsonl").read_text().splitlines()]
    cuts = {line["leg"]: line["cut"] for line in lines if line["kind"] == "leg"}
    flops = 0.0
    for update in (line for line in lines if line["kind"] == "update" and not line["carried"]):
        examples = [data[update["device"]][update["position"] + index] for index in range(update["examples"])]
        layout = Batch.of(examples).layout
        share = layout.answer_positions / layout.positions
        flops += layout.positions * footprint.server_flops(
            config, cuts[update["leg"]], cluster.recipe.version_rank, share
        )
    return flops


def measure(workload: Path, run: Path, options: tuple[str, ...], float32: bool) -> dict[str, Any]:
    rates = emulate(workload, run, options, float32)
    report = json.loads((run / "report.json").read_text())
    [night] = report["nights"]
    cpu_s = night["cpu_seconds"]
    whole_s, useful = night["seconds"] * report["cores"], useful_flops(workload, run) / cpu_s["split"]
    return {name: night[name] for name in (*FIGURES, "tokens_per_cpu_s", "updates_merged")} | {
        "cores": report["cores"],
        "share_of_cores": {
            x: round(s / whole_s, 3) for x, s in (cpu_s | {"rest": whole_s - sum(cpu_s.values())}).items()
        },
        "split_useful_gflops": round(useful / 1e9, 1),
        "float32_gflops": {"median": round(median(rates) / 1e9, 1), "best": round(max(rates) / 1e9, 1)},
        "useful_share_of_float32_rate": {
            "median": round(useful / median(rates), 3),
            "best": round(useful / max(rates), 3),
        },
    }


@click.command(help=__doc__, context_settings={"ignore_unknown_options": True})
@click.option("--devices", default=200)
@click.option("--examples", default=250)
@click.option("--only", type=click.Choice(["narrow", "float32"]))
@click.argument("options", nargs=-1, type=click.UNPROCESSED)
def main(devices: int, examples: int, only: str | None, options: tuple[str, ...]) -> None:
    if only == "narrow" and not kernels.int8_build:
        raise click.ClickException("this processor gains nothing by narrow products")
    precisions = [only] if only else ["narrow", "float32"] if kernels.int8_build else ["float32"]
    with TemporaryDirectory() as scratch:
        workload = Path(scratch, "workload")
        size = f"--devices={devices}", f"--examples={examples}"
        subprocess.run([*FLEETTUNE, "workload", str(workload), *size, *FLEET], check=True, stdout=sys.stderr)
        click.echo(json.dumps({x: measure(workload, Path(scratch, x), options, x == "float32") for x in precisions}))


if __name__ == "__main__":
    main()
