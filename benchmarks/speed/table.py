"""`make bench`: the comparisons on one machine, run in turn several times, in one table of medians and ranges.

Name CASES to run only those. `ours`, `float32`, `flower` and `eager` share one workload and 8 cores, and so does `old`,
which needs --old. `slowest` and `size` use the whole machine, and `size` needs about 50 GB. Run nothing else meanwhile.

`real`, `real-instruction` and `real-flower` need --model, such as SmolLM2's folder, and run on 4 cores.
Their prompts have no instruction, except that in `real-instruction` half of each example is a common one.
"""

import json
import os
import subprocess
import sys
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from statistics import median
from tempfile import TemporaryDirectory, mkdtemp

import click

from benchmarks import nights
from benchmarks.nights import Figures
from benchmarks.speed import fleet_size, night, slowest

ROOT = Path(__file__).parents[2]
CORES, DEVICES, EXAMPLES = 8, 200, 200
CASES = "ours", "flower", "float32", "eager", "slowest", "size"
REAL_CASES = "real", "real-instruction", "real-flower"
REAL_CORES = 4
REAL_FLEET = "--devices=100", "--examples=128", "--tasks=damage=8,chat=1,route=1", "--drift=0", "--window=3600"
REAL_FLOWER = "--batch=32 --clients=20" + " --bfloat16" * ("_bf16" in Path("/proc/cpuinfo").read_text())
"""Its best (journal/one-fast-path.md). A fifth of the devices shows its rate."""
RATE, FINISH = "tokens a second", "normal devices finish"
RATIOS = [
    *(("ours", other, RATE) for other in ("flower", "eager", "old")),
    ("float32", "flower", RATE),
    ("real", "real-flower", RATE),
    ("real-instruction", "real", RATE),
    *(("slow and silent", "nobody slow", f"{FINISH}, {which} s") for which in ("mean", "last")),
    ("3200 devices", "320 devices", "CPU µs a token"),
]
Samples = dict[tuple[str, str], list[float]]


@contextmanager
def pinned(count: int) -> Iterator[list[int]]:
    """Every second one if there are enough: whether twin hyperthreads are numbered side by side or not, it has none."""
    usable = sorted(os.sched_getaffinity(0))
    chosen = usable[:: 2 if len(usable) >= 4 * count else 1][:count]
    os.sched_setaffinity(0, chosen)
    try:
        yield chosen
    finally:
        os.sched_setaffinity(0, usable)


def learning(run: Path) -> Figures:
    """The first call on a workload trains its references, which takes minutes. A solved task has no efficiency."""
    [scores] = nights.last_json(*nights.fleettune("score", run, "--json"))["nights"]
    rows = scores["tasks"].items()
    efficiencies = {task: row["efficiency"] for task, row in rows if row.get("efficiency") is not None}
    losses = {f"held-out loss, {task}": row["loss"] for task, row in rows}
    return losses | {f"data efficiency %, {task}": 100 * share for task, share in efficiencies.items()}


def flower(workload: Path, *options: str) -> Figures:
    script = ROOT / ".venv-flower/bin/python", ROOT / "benchmarks/speed/flower_baseline.py"
    summary = nights.last_json(*script, workload, "--warm-rounds=1", *options, PYTHONPATH=str(ROOT / "src"))
    return {RATE: summary["tokens_per_second"], "tokens": summary["tokens"]}


def real(case: str, folder: Path, run: Path, seed: int, model: Path, flower_options: str) -> Figures:
    instruction = "long" if case == "real-instruction" else "none"
    if not (workload := folder / f"{instruction}-instruction-{seed}").exists():
        options = *REAL_FLEET, *nights.UNHINDERED, f"--instruction={instruction}", f"--seed={seed}"
        subprocess.run(nights.fleettune("workload", workload, *options), check=True, stdout=sys.stderr)
    with pinned(REAL_CORES):
        if case == "real-flower":
            return flower(workload, f"--model={model}", *flower_options.split())
        return night.measure(workload, run, [f"--model={model}"])


def measure(case: str, folder: Path, seed: int, old: Path, model: Path, flower_options: str) -> dict[str, Figures]:
    scratch = Path(mkdtemp(prefix=f"{case}-", dir=folder))
    if case in REAL_CASES:
        return {case: real(case, folder, scratch / "run", seed, model, flower_options)}
    if case == "slowest":
        return slowest.measure(scratch, seed)
    if case == "size":
        return {f"{devices} devices": fleet_size.measure(scratch, seed, devices) for devices in (320, 3200)}
    size = f"--devices={DEVICES}", f"--examples={EXAMPLES}", f"--seed={seed}"
    workload = nights.workload(folder / f"workload-{seed}", *size, *nights.UNHINDERED)
    with pinned(CORES):
        if case == "old":
            return {case: night.measure(workload, scratch / "run", python=old)}
        if case in ("flower", "eager"):
            return {case: flower(workload, *["--eager"] * (case == "eager"))}
        figures = night.measure(workload, scratch / "run", float32=case == "float32")
        figures |= nights.checks(scratch / "run")
    return {case: figures | learning(scratch / "run")}


def table(samples: Samples) -> Iterator[str]:
    """A ratio's range sets the worst of one side against the best of the other."""

    def row(case: str, figure: str, *values: float) -> str:
        middle, least, most = (f"{x:,.0f}" if abs(x) >= 100 else f"{x:.3g}" for x in values)
        return f"| {case} | {figure} | {middle} | {least} to {most} |"

    yield "| case | figure | median | range |\n| --- | --- | --- | --- |"
    for (case, figure), values in samples.items():
        yield row(case, figure, median(values), min(values), max(values))
    for case, other, figure in RATIOS:
        if (above := samples.get((case, figure))) and (below := samples.get((other, figure))):
            ratios = median(above) / median(below), min(above) / max(below), max(above) / min(below)
            yield row(f"**{case} / {other}**", figure, *ratios)


@click.command(help=__doc__)
@click.argument("cases", nargs=-1, type=click.Choice([*CASES, "old", *REAL_CASES]))
@click.option("--repeats", default=3)
@click.option("--seed", default=0)
@click.option("--old", type=click.Path(exists=True, path_type=Path), help="The Python of an older checkout's .venv.")
@click.option("--keep", type=click.Path(path_type=Path), help="Leave the runs here, and add to its figures.jsonl.")
@click.option("--model", type=click.Path(exists=True, path_type=Path), help="A real model's folder.")
@click.option("--flower-options", default=REAL_FLOWER, show_default=True, help="For `real-flower`.")
def main(
    cases: tuple[str, ...], repeats: int, seed: int, old: Path, keep: Path | None, model: Path, flower_options: str
) -> None:
    if set(cases) & set(REAL_CASES) and not model:
        raise click.UsageError("the real model's cases need --model")
    if "old" in cases and not old:
        raise click.UsageError("the case `old` needs --old")
    samples: Samples = defaultdict(list)
    with TemporaryDirectory() as scratch:
        (folder := (keep or Path(scratch)).resolve()).mkdir(parents=True, exist_ok=True)
        with (folder / "figures.jsonl").open("a+") as record:
            for case in (cases or (*["old"] * bool(old), *CASES, *REAL_CASES * bool(model))) * repeats:
                print(f"== {case}", file=sys.stderr)
                print(json.dumps(measure(case, folder, seed, old, model, flower_options)), file=record, flush=True)
            record.seek(0)
            for name, figures in (item for line in record for item in json.loads(line).items()):
                for figure, value in figures.items():
                    samples[name, figure].append(value)
    click.echo("\n".join(table(samples)))


if __name__ == "__main__":
    main()
