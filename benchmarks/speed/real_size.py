"""A scanner, a tablet and a box, each a real process, train a model of Llama 3.2 1B's shape through real servers.

    python -m benchmarks.speed.real_size FOLDER      (2.5 GB of random weights are written there, and kept)

In the first two rounds their batches are as full as a ticket allows, so that each meets its peak memory. In the third
the scanner alone trains a leg of Kestrel's examples, and the bytes on its sockets are scaled to a night. How much of a
night a slow scanner would finish is projected by the planner. On CPUs this takes six cores and about ten minutes.
"""

import json
import random
import subprocess
import tempfile
import time
from pathlib import Path

import click

from benchmarks.speed.llama_shape import WORDS, write_model
from fleettune.coordinator.admission.planning import DevicePace, Planner, PlanSize
from fleettune.device.memory import SHARE
from fleettune.lab.emulator.meter import status_bytes
from fleettune.lab.emulator.sizing import free_ports
from fleettune.model.codec import Codec
from fleettune.model.config import ModelConfig
from fleettune.model.recipe import Recipe
from fleettune.model.tokens import DEFAULT_LIMIT
from fleettune.ops.capacity.device_kinds import MEMORY_MB
from fleettune.wire import fleet_pb2 as pb
from tests.support.site import FLEETTUNE, Site, until

EXAMPLES, PROMPT, COMPLETION = 3000, 64, 16
SLOW_PACE = DevicePace(flops_per_s=1e9, round_trip_s=0.8, bytes_per_s=62_500)
"""A tenth of a scanner with 10 GFLOP/s and 5 Mbit/s."""
WINDOW_S, GPU_FLOPS = 4 * 3600, 1e14


def words(count: int) -> str:
    return " ".join(random.choices(WORDS, k=count))


def run_round(site: Site, number: int) -> None:
    until(lambda: subprocess.run([*FLEETTUNE, "open"], cwd=site.folder, capture_output=True).returncode == 0, 900)
    while any(len(site.history(kind, "finished")) < number for kind in MEMORY_MB):
        assert all(process.poll() is None for process in site.processes.values())
        time.sleep(1)


def scanners_night(site: Site, planner: Planner) -> dict:
    count, earlier = planner.recipe.leg_steps * planner.recipe.batch, len(site.history("scanner", "acked"))
    site.write("scanner/day.jsonl", [(words(PROMPT), words(COMPLETION)) for _ in range(count)])
    run_round(site, 3)
    history = map(json.loads, next(site.folder.glob("scanner/**/history.jsonl")).read_text().splitlines())
    lines = [line for line in history if line["night"] == 3]
    moved = {way: sum(line.get(f"bytes_{way}", 0) for line in lines) for way in ("up", "down")}
    backlog = pb.Backlog(total=EXAMPLES, mean_positions=PROMPT + COMPLETION, mean_answer=COMPLETION + 1)
    slow = planner.plan(int(SHARE * MEMORY_MB["scanner"]) << 20, SLOW_PACE, backlog, WINDOW_S, GPU_FLOPS)
    return {
        "examples_counted": sum(line["examples"] for line in lines if line["event"] == "sent"),
        "legs": len(site.history("scanner", "acked")) - earlier,
        "plan": site.history("scanner", "handed")[-1]["why"],
        **{f"{way}_mb": round(size * EXAMPLES / count / 1e6) for way, size in moved.items()},
        "slow_step_s_projected": round(slow.step_s),
        "slow_share_projected": round(WINDOW_S / slow.step_s / slow.steps, 2),
    }


def train(site: Site, examples: int, planner: Planner) -> dict[str, dict]:
    at_rest = {}
    for kind, memory_mb in MEMORY_MB.items():
        site.write(f"{kind}/day.jsonl", [])
        site.device(kind, "--memory-mb", int(SHARE * memory_mb), "--kind", kind)
        at_rest[kind] = status_bytes(site.processes[kind].pid, "VmRSS")
    # A device is given more than one layer only once a leg has shown its pace, so there are two rounds.
    for round_, count in enumerate([planner.recipe.batch, examples], 1):
        for kind in MEMORY_MB:
            site.write(f"{kind}/day.jsonl", [(words(DEFAULT_LIMIT // 2 - 4), words(4)) for _ in range(count)])
        run_round(site, round_)
    return {kind: measure(site, kind, planner, at_rest[kind]) for kind in MEMORY_MB}


def measure(site: Site, kind: str, planner: Planner, at_rest: int) -> dict:
    """The planner's estimate is of what training adds to the process as it was when it had just started."""
    rung = max(PlanSize(line["cut"], line["rank"], line["batch"]) for line in site.history(kind, "handed"))
    peak, estimate = status_bytes(site.processes[kind].pid, "VmHWM"), planner.bytes_for(rung)
    acknowledged = {line["update"] for line in site.history(kind, "acked")}
    return {
        "plan": rung,
        "peak_mb": round(peak / 1e6),
        "allowed_mb": round(SHARE * MEMORY_MB[kind] * 2**20 / 1e6),
        "estimate_mb": round(estimate / 1e6),
        "at_rest_mb": round(at_rest / 1e6),
        "estimate_error": round(estimate / (peak - at_rest) - 1, 3),
        "examples_saved": sum(
            sent["examples"] for sent in site.history(kind, "sent") if sent["update"] in acknowledged
        ),
        "legs_abandoned": len(site.history(kind, "abandoned")),
    }


@click.command(context_settings={"show_default": True})
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--examples", default=32, help="For each device, in the second round.")
def main(folder: Path, examples: int) -> None:
    config = ModelConfig.load(write_model(folder))
    with tempfile.TemporaryDirectory(dir=folder.parent) as scratch, free_ports() as port:
        site = Site(Path(scratch))
        site.run("init", "--port", port, "--model", folder.resolve())
        site.edit(f"\nsplit = {site.deployment.machines[0].split}\n", f"\nsplit = {len(MEMORY_MB)}\n")
        try:
            site.up()
            results = train(site, examples, planner := Planner(config, Recipe(), DEFAULT_LIMIT, Codec.INT8))
            results["a_scanners_night"] = scanners_night(site, planner)
            results["versions"] = len(site.json("versions"))
        finally:
            for name in reversed(list(site.processes)):
                site.stop(name)
    print(json.dumps(results))


if __name__ == "__main__":
    main()
