"""A scanner, a tablet and a box, each a real process, train a model of Llama 3.2 1B's shape through real servers.

    python -m benchmarks.speed.real_size FOLDER      (2.5 GB of random weights are written there, and kept)

In the first round they fetch their layers. In the second the scanner alone trains some of Kestrel's examples, and the
bytes on its sockets are scaled to a night. In the third their passes are as full as a ticket allows, so that each meets
its peak memory, and they train until its window ends. On CPUs this takes six cores and about a quarter of an hour.
"""

import json
import random
import subprocess
import tempfile
import time
from pathlib import Path

import click

from benchmarks.speed.llama_shape import WORDS, write_model
from fleettune.coordinator.admission.planning import Planner, PlanSize
from fleettune.device.memory import SHARE
from fleettune.lab.emulator.meter import status_bytes
from fleettune.lab.emulator.sizing import free_ports
from fleettune.model.codec import Codec
from fleettune.model.config import ModelConfig
from fleettune.model.recipe import Recipe
from fleettune.model.tokens import SMALL_MODEL_LIMIT
from fleettune.ops.capacity.device_kinds import MEMORY_MB
from tests.support.site import FLEETTUNE, Site, until

EXAMPLES, PROMPT, COMPLETION = 3000, 64, 16


def words(count: int) -> str:
    return " ".join(random.choices(WORDS, k=count))


def run_round(site: Site, number: int, window_s: int = 4 * 3600) -> None:
    command = [*FLEETTUNE, "open", f"--window={window_s}s"]
    until(lambda: subprocess.run(command, cwd=site.folder, capture_output=True).returncode == 0, 900)
    while any(len(site.history(kind, "finished")) < number for kind in MEMORY_MB):
        assert all(process.poll() is None for process in site.processes.values())
        time.sleep(1)


def join(site: Site) -> dict[str, int]:
    """Returns each device's memory at rest."""
    at_rest = {}
    for kind, memory_mb in MEMORY_MB.items():
        site.write(f"{kind}/day.jsonl", [])
        site.device(kind, "--memory-mb", int(SHARE * memory_mb), "--kind", kind)
        at_rest[kind] = status_bytes(site.processes[kind].pid, "VmRSS")
        site.write(f"{kind}/day.jsonl", [(words(PROMPT), words(COMPLETION))])
    run_round(site, 1)
    return at_rest


def train_scanner(site: Site, count: int) -> None:
    site.write("scanner/day.jsonl", [(words(PROMPT), words(COMPLETION)) for _ in range(count)])
    run_round(site, 2)


def scanners_night(site: Site) -> dict:
    """Only training is scaled. Measuring and the release's fetch, which a rest follows, happen once a night."""
    history = map(json.loads, next(site.folder.glob("scanner/**/history.jsonl")).read_text().splitlines())
    lines = [line for line in history if line["night"] == 2]

    def sizes_mb(*events: str, ways: tuple[str, ...] = ("up", "down")) -> list[float]:
        return [sum(line[f"bytes_{way}"] for way in ways) / 1e6 for line in lines if line["event"] in events]

    sent = [line["examples"] for line in lines if line["event"] == "sent"]
    scale = EXAMPLES / sum(sent)
    return {
        "examples_counted": sum(sent),
        "legs": len(sent),
        "late_gradients": sum(line.get("late", 0) for line in lines),
        "plans": sorted({line["why"] for line in site.history("scanner", "handed") if line["night"] == 2}),
        **{f"{way}_mb": round(scale * sum(sizes_mb("trained", "finished", ways=(way,)))) for way in ("up", "down")},
        "measuring_mb": round(sum(sizes_mb("measured")), 1),
        "release_mb": round(max(sizes_mb("rested")), 1),
    }


def fill_passes(site: Site, batch: int, window_s: int) -> None:
    for kind in MEMORY_MB:
        longest = [(words(SMALL_MODEL_LIMIT // 2 - 4), words(4)) for _ in range(len(MEMORY_MB) * batch**2)]
        site.write(f"{kind}/day.jsonl", longest)
    run_round(site, 3, window_s)


def measure(site: Site, kind: str, planner: Planner, at_rest: int) -> dict:
    """The planner's estimate is of what training adds to the process as it was when it had just started."""
    rung = max(PlanSize(line["rank"], line["batch"]) for line in site.history(kind, "handed"))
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
@click.option("--window", default=400, help="Of the third round, in seconds.")
@click.option("--examples", default=Recipe.batch**2, help="The scanner's, in the second. Fewer would not fill a pass.")
def main(folder: Path, window: int, examples: int) -> None:
    config = ModelConfig.load(write_model(folder))
    with tempfile.TemporaryDirectory(dir=folder.parent) as scratch, free_ports() as port:
        site = Site(Path(scratch))
        site.run(
            "init",
            "--port",
            port,
            "--model",
            folder.resolve(),
            "--set=coordinator.idle_call_s=1",
            "--set=coordinator.discover_tasks=true",
        )
        site.edit(f"\nsplit = {site.deployment.machines[0].split}\n", f"\nsplit = {len(MEMORY_MB)}\n")
        try:
            site.up()
            planner, at_rest = Planner(config, Recipe(), SMALL_MODEL_LIMIT, Codec.INT8), join(site)
            train_scanner(site, examples)
            fill_passes(site, planner.recipe.batch, window)
            results = {"a_scanners_night": scanners_night(site)}
            results |= {kind: measure(site, kind, planner, at_rest[kind]) for kind in MEMORY_MB}
        finally:
            for name in reversed(list(site.processes)):
                site.stop(name)
    print(json.dumps(results))


if __name__ == "__main__":
    main()
