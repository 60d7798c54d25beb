"""A scanner, a tablet and a box, each a real process, train a model of Llama 3.2 1B's shape through real servers.

    python -m benchmarks.real_size FOLDER      (2.5 GB of random weights are written there, and kept)

Their batches are as full as a ticket allows, so that each meets its peak. It takes six cores and a few minutes.
"""

import json
import random
import subprocess
import tempfile
import time
from pathlib import Path

import click

from benchmarks.llama_shape import WORDS, write_model
from fleettune.coordinator.planning import Planner, Rung
from fleettune.device.memory import SHARE
from fleettune.emulator.meter import status_bytes
from fleettune.emulator.sizing import free_ports
from fleettune.emulator.workloads.fleet import MEMORY_MB
from fleettune.model.codec import Codec
from fleettune.model.config import ModelConfig
from fleettune.model.recipe import Recipe
from fleettune.model.tokens import DEFAULT_LIMIT
from tests.support.site import FLEETTUNE, Site, until


def train(site: Site, examples: int, planner: Planner) -> dict[str, dict]:
    def words(count: int) -> str:
        return " ".join(random.choices(WORDS, k=count))

    at_rest = {}
    for kind, memory_mb in MEMORY_MB.items():
        site.write(f"{kind}/day.jsonl", [])
        site.device(kind, "--memory-mb", int(SHARE * memory_mb), "--kind", kind)
        at_rest[kind] = status_bytes(site.processes[kind].pid, "VmRSS")
    # A device is given more than one layer only once a leg has shown its pace, so there are two rounds.
    for round_, count in enumerate([planner.recipe.batch, examples], 1):
        for kind in MEMORY_MB:
            site.write(f"{kind}/day.jsonl", [(words(DEFAULT_LIMIT // 2 - 4), words(4)) for _ in range(count)])
        until(lambda: subprocess.run([*FLEETTUNE, "open"], cwd=site.folder, capture_output=True).returncode == 0, 900)
        while any(len(site.history(kind, "finished")) < round_ for kind in MEMORY_MB):
            assert all(process.poll() is None for process in site.processes.values())
            time.sleep(1)
    return {kind: measure(site, kind, planner, at_rest[kind]) for kind in MEMORY_MB}


def measure(site: Site, kind: str, planner: Planner, at_rest: int) -> dict:
    """The planner's estimate is of what training adds to the process as it was when it had just started."""
    rung = max(Rung(line["cut"], line["rank"], line["batch"]) for line in site.history(kind, "handed"))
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
        site.run("init", "--port", port, "--model", folder.resolve(), "--set=coordinator.held_back=0")
        site.edit(f"\nsplit = {site.cluster.machines[0].split}\n", f"\nsplit = {len(MEMORY_MB)}\n")
        try:
            site.up()
            results = train(site, examples, Planner(config, Recipe(), DEFAULT_LIMIT, Codec.INT8))
            results["versions"] = len(site.json("versions"))
        finally:
            for name in reversed(list(site.processes)):
                site.stop(name)
    print(json.dumps(results))


if __name__ == "__main__":
    main()
