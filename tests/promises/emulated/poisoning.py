"""What devices that spoil their factors, and servers that fail, do to each task's held-out loss."""

import csv
import shutil
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from fleettune.model.base import BaseModel
from fleettune.model.export import import_peft
from fleettune.model.inference import Inference
from tests.promises.emulated.trials import emulate, fleettune, rewrite_devices
from tests.promises.record import Record

ALLOWED_LOSS = 0.04
ONE_IN = 20
POISONS = ("nan", "huge")
TASKS = {
    "made-up": ("--easy",),
    "text": ("--text",),
}  # the made-up ones are learnt so well that they hide a little harm


def run_clean_and_poisoned(folder: Path, seed: int, devices: int, examples: int, tasks: str) -> None:
    """The same fleet and data each time, in `folder`/clean, nan and huge."""
    calm = ("--no-links", "--slow", 0, "--silent", 0, "--drift", 0, *TASKS[tasks])
    clean = folder / "clean" / "workload"
    fleettune("workload", clean, "--seed", seed, "--devices", devices, "--examples", examples, *calm)
    for poison in POISONS:
        with rewrite_devices(shutil.copytree(clean, folder / poison / "workload")) as rows:
            for row in rows[::ONE_IN]:
                row["behaviour"] = poison
    with ThreadPoolExecutor() as pool:  # at the same time, since what is learnt depends on how crowded the cores are
        list(pool.map(emulate, (folder / name for name in ("clean", *POISONS))))


def run_calm_and_troubled(folder: Path, seed: int, faults: int) -> None:
    """One long-tailed task, whose loss still shows a wrong weight or a lost step, in `folder`/clean and faults."""
    calm = "--tasks", "damage", "--silent", 0, "--drift", 0, "--heldout", 2000
    fleettune("workload", folder / "clean" / "workload", "--seed", seed, "--devices", 80, "--examples", 600, *calm)
    shutil.copytree(folder / "clean" / "workload", folder / "faults" / "workload")
    with ThreadPoolExecutor() as pool:
        runs = [
            pool.submit(emulate, folder / name, "--split-servers", 3, "--random-faults", count, "--seed", seed)
            for name, count in (("clean", 0), ("faults", faults))
        ]
    for run in runs:
        run.result()


def held_out_losses(record: Record) -> dict[str, float]:
    """Of each task, under the adapter of the cluster in which most of its devices ended."""
    with (record.workload / "truth.csv").open() as file:
        tasks = {row["id"]: row["last_task"] for row in csv.DictReader(file)}
    base, ended, losses = BaseModel(record.run / "base"), record.report["nights"][0]["devices"], {}
    for task in sorted(set(tasks.values())):
        [(cluster, _)] = Counter(ended[device]["cluster"] for device in tasks if tasks[device] == task).most_common(1)
        adapter = import_peft(record.run / "adapters" / "night-1" / cluster, base.config)
        examples = record.examples(record.workload / "heldout" / f"{task}.jsonl")
        losses[task] = Inference(base, adapter).loss([(np.array(each.ids), each.answer) for each in examples])
    return losses
