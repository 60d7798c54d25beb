"""An audited night of replaying devices and a few real ones, on a whole deployment that the real commands run.

    python -m benchmarks.speed.replayed_night MODEL OUT [--tasks 1] [--engines gpus | cores | cpu-as-gpu]

MODEL has a model, or gets Llama 3.2 1B's shape with 2.5 GB of random weights. OUT keeps the deployment, the histories
and the recording. The rate is of acknowledged tokens, from the first ticket to the last acknowledgement.

By default it is a short night for six cores, with a stand-in for half an H200, and devices that have more examples
than the window has time for. A stand-in's *useful time* is what the passes whose gradients came would take it if no row
went forward twice. That is counted in the night's body, from a quarter of its tokens to nine tenths.

With faults, the body is of the time between them. `cpu-as-gpu` rehearses a night on GPUs: give it a small model.
"""

import json
import math
import os
import pickle
import random
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import Any, NamedTuple

import click
import numpy as np

from benchmarks.speed.cpu_costs import CpuCosts
from benchmarks.speed.host import has_a_gpu, stand_in_environment
from benchmarks.speed.llama_shape import WORDS, write_model
from benchmarks.speed.replaying import ANSWER, record
from fleettune.lab.emulator.sizing import free_ports
from fleettune.lab.emulator.workers import Workers
from fleettune.model.base import BaseModel
from tests.support.site import FLEETTUNE, Site, until

DECLARING, REAL_EXAMPLES = 20, 32
BODY = 0.25, 0.9
HALF_AN_H200 = {"STAND_IN_OVERLAPS": "1", "STAND_IN_ISSUE_MS": "26", "STAND_IN_GB": "52"}
LAST_HAND_IN_S = 300
NO_MEMORY = "no-memory"
"""While this file exists, a CPU that is taken for a GPU has none."""
HOG = """
import signal, torch
if torch.cuda.is_available():
    taken = torch.empty(max(torch.cuda.mem_get_info()[0] - (6 << 30), 0), dtype=torch.uint8, device="cuda")
print("taken")
signal.pause()
"""


def pairs(task: int, count: int) -> list[tuple[str, str]]:
    words = WORDS[100 * task : 100 * task + 100]
    return [(" ".join(random.sample(words, ANSWER)), " ".join(random.sample(words, 4))) for _ in range(count)]


def start_devices(
    site: Site, tasks: int, real: int, devices: int, processes: int, seed: int, **each_device: Any
) -> None:
    histories, deployment = site.folder / "devices", site.deployment
    histories.mkdir()
    for task in range(tasks):
        site.write(f"tasks/{task}.jsonl", pairs(task, DECLARING))
        site.run("task", f"task{task}", f"tasks/{task}.jsonl")
    (site.folder / "recording").write_bytes(
        pickle.dumps((*record(BaseModel(deployment.model_folder), deployment.recipe),))
    )
    options = [f"--token={site.run('enroll', 'replayer', '--depot', devices)}"]
    options += [f"--task=task{task}" for task in range(tasks)] + [f"--{x}={y}" for x, y in each_device.items()]
    for at in range(processes):
        own, command = len(range(at, devices, processes)), [sys.executable, "-m", "benchmarks.speed.replaying"]
        own_options = f"--devices={own}", f"--seed={seed * processes + at}"
        site.start(f"replayers-{at}", "recording", histories, *own_options, *options, command=command)
    for at in range(real):
        site.write(f"real-{at}/day.jsonl", pairs(at % tasks, REAL_EXAMPLES))
        site.device(f"real-{at}", f"--task=task{at % tasks}", "--memory-mb=1024")
        (histories / f"real-{at}").symlink_to(site.folder / f"real-{at}")
    until(lambda: check_devices(site) or len([*histories.iterdir()]) == devices + real, 3600)


def check_devices(site: Site) -> None:
    for name in (name for name, process in site.processes.items() if process.poll()):
        raise click.ClickException(f"{name} failed: {site.log(name)[-2000:]}")


def body_figures(log: Path) -> dict[str, float]:
    """What the stand-ins did in the night's body."""
    lines = [*map(json.loads, log.read_text().splitlines())]
    products = [line for line in lines if line["event"] == "product"]
    tokens_so_far = np.cumsum([line["tokens"] for line in products])
    began, ended = (products[np.searchsorted(tokens_so_far, share * tokens_so_far[-1])]["t"] for share in BODY)
    total = Counter[str]()
    for line in lines:
        if began < line["t"] <= ended:
            total[line["event"]] += 1
            total.update({name: line.get(name, 0) for name in ("rows", "recomputed", "passes", "tokens", "useful_s")})
    gpus = len({line["gpu"] for line in products})
    return {
        "body_s": round(ended - began),
        "useful_time": round(total["useful_s"] / gpus / (ended - began), 3),
        "recomputed_rows": round(total["recomputed"] / total["rows"], 3),
        "tokens_a_step": round(total["tokens"] * gpus / max(total["sum"], 1)),
        "tokens_a_product": round(total["tokens"] / total["product"]),
        "tokens_a_pass": round(total["tokens"] / total["passes"]),
    }


class Faults(NamedTuple):
    """By the seconds since the round was opened. 0 is for a night without that fault."""

    short_of_memory_until: float
    kill_at: float


def take_the_gpus_memory(site: Site) -> None:
    """The engine has planned with what was free, so it runs out."""
    (site.folder / NO_MEMORY).touch()
    site.start("hog", command=[sys.executable, "-uc", HOG])
    site.wait_for("hog", "taken")


def give_back_the_gpus_memory(site: Site) -> None:
    site.stop("hog")
    (site.folder / NO_MEMORY).unlink()


def kill_an_engine(site: Site) -> None:
    (machine,) = site.deployment.workers
    engines = Workers([machine]).engines(machine)
    max(engines, key=has_a_gpu).kill()


def run_round(site: Site, window_s: int, faults: Faults) -> dict[str, Any]:
    due = []
    if faults.short_of_memory_until:
        take_the_gpus_memory(site)
        due.append((faults.short_of_memory_until, give_back_the_gpus_memory))
    if faults.kill_at:
        due.append((faults.kill_at, kill_an_engine))
    costs, opened_at = CpuCosts(site.processes), time.time()
    site.start("open", "open", f"--window={window_s}s", "--wait", "--json")
    awaited = [process for name, process in site.processes.items() if name.startswith(("replayers", "open"))]
    while any(process.poll() is None for process in awaited):
        time.sleep(1)
        costs.look()
        check_devices(site)
        if due and time.time() > opened_at + due[0][0]:
            due.pop(0)[1](site)
        if time.time() > opened_at + window_s + LAST_HAND_IN_S:
            raise click.ClickException("the night has not ended")
    counts, times, finished_at, passes = read_histories(site.folder)
    passes_N2 = np.array(sorted(passes))
    since_opening_N = passes_N2[:, 0] - opened_at
    is_calm_N = (faults.short_of_memory_until < since_opening_N) & (since_opening_N < (faults.kill_at or math.inf))
    by_ten_seconds = np.bincount((since_opening_N // 10).astype(int), passes_N2[:, 1] / 10)
    return {
        "round": json.loads(site.log("open").splitlines()[-1]),
        "counts": counts,
        "seconds": round(max(times) - min(times), 1),
        "devices_finished_s": {
            f"{share}%": round(np.percentile(finished_at, share) - min(times), 1) for share in (10, 50, 90)
        },
        "tokens_per_s": round(counts["tokens"] / (max(times) - min(times))),
        "cpu_us_a_token": costs.by_part(opened_at, time.time(), counts["tokens"]),
        "tokens_per_s_by_ten_seconds": by_ten_seconds.round().astype(int).tolist(),
        "body": acknowledged_in_the_body(passes_N2[is_calm_N], costs),
    }


def read_histories(folder: Path) -> tuple[Counter[str], list[float], list[float], list[tuple[float, int]]]:
    """Returns counts, the times of tickets and acknowledgements, each device's last, and the acknowledged passes."""
    paths = [*folder.glob("devices/replayer*/history.jsonl"), *folder.glob("real-*/.fleettune/history.jsonl")]
    counts, times, finished_at, passes = Counter[str](), [], {}, []
    for path in paths:
        lines = [*map(json.loads, path.read_text().splitlines())]
        is_slow = any(line.get("is_slow") for line in lines)
        for line in lines:
            counts.update({line["event"]: 1, "late": line.get("late", 0)})
            times += [line["t"]] if line["event"] in ("handed", "acked") and "to_use" not in line else []
            if line["event"] == "sent":
                sent = line
            elif line["event"] == "acked":
                counts.update(tokens=sent["tokens"], passes=sent["steps"], acked_real=path.parent.name == ".fleettune")
                finished_at[path] = line["t"]
                counts.update(slow_tokens=sent["tokens"] if is_slow else 0)
                passes += map(tuple, sent.get("passes", ()))
    return counts, times, [*finished_at.values()], passes


def acknowledged_in_the_body(passes_N2: np.ndarray, costs: CpuCosts) -> dict[str, Any]:
    """The rate and the cost of the tokens that were trained in the body, and acknowledged then or later."""
    tokens_so_far = np.cumsum(passes_N2[:, 1])
    first, last = np.searchsorted(tokens_so_far, np.multiply(BODY, tokens_so_far[-1]))
    began, ended = passes_N2[first, 0], passes_N2[last, 0]
    if ended == began:
        return {}
    tokens = tokens_so_far[last] - tokens_so_far[first]
    return {
        "seconds": round(ended - began),
        "tokens_per_s": round(tokens / (ended - began)),
        "tokens_a_pass": round(tokens / (last - first)),
        "cpu_us_a_token": costs.by_part(began, ended, tokens),
        "busiest_process_us_a_token": costs.of_the_busiest(began, ended, tokens),
    }


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("model", type=click.Path(path_type=Path, resolve_path=True))
@click.argument("out", type=click.Path(path_type=Path, resolve_path=True))
@click.option("--engines", type=click.Choice(["stand-ins", "gpus", "cores", "cpu-as-gpu"]), default="stand-ins")
@click.option("--split", default=1, help="How many of those.")
@click.option("--aggregators", default=2)
@click.option("--gpu-tflops", default="207", help="The useful rate of each GPU that is stood in for.")
@click.option("--tasks", default=3)
@click.option("--devices", default=600, help="Those that replay.")
@click.option("--real", default=0, help="Real devices beside them.")
@click.option("--processes", default=3, help="Of replaying devices.")
@click.option("--examples", default=50_000, help="Each replaying device's.")
@click.option("--spread", default=0.0, help="Of the logarithm of that.")
@click.option("--links", default=True, type=bool, help="Whether they have links, and some are slow or silent.")
@click.option("--slow", default=0.15, help="The share of scanners that are slow.")
@click.option("--silent", default=0.02, help="The share of devices that freeze in mid-step.")
@click.option("--seed", default=0, help="Of the links.")
@click.option("--window", default=100, help="The round's, in seconds.")
@click.option("--short-of-memory-until", default=0.0, help="Another process has most of a GPU's for so many seconds.")
@click.option("--kill-at", default=0.0, help="The second of the round at which an engine is killed.")
@click.option("--set", "settings", multiple=True, metavar="KEY=VALUE")
def main(
    model: Path,
    out: Path,
    engines: str,
    split: int,
    aggregators: int,
    gpu_tflops: str,
    window: int,
    short_of_memory_until: float,
    kill_at: float,
    settings: tuple[str, ...],
    **fleet: Any,
) -> None:
    os.environ.update(PYTHONPATH=os.pathsep.join([str(Path(__file__).parents[2]), os.environ.get("PYTHONPATH", ".")]))
    if engines == "stand-ins":
        os.environ.update(HALF_AN_H200 | dict(os.environ) | stand_in_environment(gpu_tflops))
        os.environ.update(STAND_IN_LOG=str(out / "stand-ins.jsonl"))
    elif engines == "cpu-as-gpu":
        paths = Path(__file__).parents[2] / "tests/support/cpu_as_gpu", os.environ["PYTHONPATH"]
        os.environ.update(PYTHONPATH=os.pathsep.join(map(str, paths)), NO_MEMORY=str(out / NO_MEMORY))
        os.environ.update(MISHAPS=str(out / "mishaps"), MISHAPS_STUCK_S="")
    settings = "coordinator.idle_call_s=2", f"split.gpu={json.dumps(engines != 'cores')}", *settings
    faults = Faults(short_of_memory_until, kill_at)
    out.mkdir(parents=True)
    site = Site(out)
    with free_ports() as port:
        site.run(
            "init",
            "--port",
            port,
            "--model",
            write_model(model),
            "--set=coordinator.discover_tasks=true",
            *(f"--set={each}" for each in settings),
        )
        for role, count in ("split", split), ("aggregator", aggregators):
            site.edit(f"\n{role} = {getattr(site.deployment.machines[0], role)}\n", f"\n{role} = {count}\n")
        try:
            site.up()
            start_devices(site, **fleet)
            figures = run_round(site, window, faults)
            click.echo(json.dumps({"engines": engines, "split": split} | faults._asdict() | fleet | figures))
            audit = subprocess.run([*FLEETTUNE, "audit", "--devices=devices", "--servers=servers"], cwd=out)
        finally:
            for process in site.processes.values():
                process.kill()
    if engines == "stand-ins":
        click.echo(json.dumps(body_figures(out / "stand-ins.jsonl")))
    sys.exit(audit.returncode)


if __name__ == "__main__":
    main()
