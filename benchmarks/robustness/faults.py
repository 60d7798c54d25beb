"""The independent check of the promises: seeded random faults under load, in the emulator and through
the real commands; then each role alone; then poisoning.

    python -m benchmarks.robustness.faults FOLDER

It takes about two hours on 8 cores, and exits with 1 if a promise in docs/promises.md was broken.
A run that is already in FOLDER is checked again, and not run again.
Real text needs `fleettune workload --text`'s packages.
"""

import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from itertools import chain
from pathlib import Path
from subprocess import CalledProcessError

import click

from fleettune.lab.audit.verdict import audit_run
from tests.promises.checker import breaches
from tests.promises.emulated import poisoning
from tests.promises.emulated.trials import (
    ALL_WORKERS,
    OWNER_FAULTS,
    WORKER_FAULTS,
    Trial,
    fail_each_role_at_peak,
    fail_once_a_night,
)
from tests.promises.histories import delays, liveness
from tests.promises.record import Record
from tests.promises.rig.trial import RigTrial

LEAST_FAULTS = 200
TRIALS: dict[int, Trial | RigTrial] = {}
TRIALS |= {seed: Trial(seed, devices=80, examples=400, faults=44, window_s=600) for seed in (1, 2, 3, 5, 6, 7)}
TRIALS |= {seed: Trial(seed, 80, 400, 44, window_s=50, nights=3, window_allows=False) for seed in (4, 8)}
TRIALS |= {seed: Trial(seed, 60, 400, 30, window_s=600, converges=True) for seed in (9, 14)}
RARE_CRASHES = (("kill", "regrouped"), ("kill", "closing"), ("pause", "closing"), ("kill", "closed"))
TRIALS[15] = Trial(15, 60, 400, 16, window_s=30, nights=4, window_allows=False, coordinator_crashes=RARE_CRASHES)
TRIALS |= {seed: Trial(seed, 80, 400, 44, window_s=600, spoils_steps=True) for seed in (16, 17)}
TRIALS |= {seed: RigTrial(seed, devices=12, examples=6000, nights=("machines",) * 4) for seed in (20, 21, 23, 24, 26)}
TRIALS |= {seed: RigTrial(seed, 12, 1500, nights=("machines",) * 8, held_back=8) for seed in (22, 25)}
TRIALS |= {seed: Trial(seed, 80, 400, 20, window_s=600, step_faults=40) for seed in (30, 31, 32, 33)}
# With more than eight split servers, workers pass steps on to one another.
TRIALS |= {seed: Trial(seed, 120, 300, 20, window_s=600, split_servers=12, step_faults=50) for seed in (34, 35)}
ONCE_A_NIGHT = {
    "workers-stepping": (WORKER_FAULTS[:3], 3),
    "workers-summed": (WORKER_FAULTS[3:], 3),
    "owners": (OWNER_FAULTS[:3], 3),
    "owners-publishing": (OWNER_FAULTS[3:], 3),
    "tree": ([*WORKER_FAULTS[1:3], ALL_WORKERS], 12),
    "others": ([ALL_WORKERS, *({"role": role, "action": "pause"} for role in ("coordinator", "store"))], 3),
}


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(path_type=Path, resolve_path=True))
@click.option("--seed", "seeds", type=click.Choice(sorted(TRIALS)), multiple=True, help="Only these runs.")
@click.option("--at-once", default=6, show_default=True, help="Runs that share the cores.")
@click.option("--random/--no-random", "at_random", default=True)
@click.option("--alone/--no-alone", default=True, help="Then one fault a night, to time each kind.")
@click.option("--peak/--no-peak", default=True, help="Then fail each role alone, at peak traffic.")
@click.option("--learning/--no-learning", default=True, help="Compare what a night learns with and without faults.")
@click.option("--poison/--no-poison", default=True)
def main(
    folder: Path,
    seeds: tuple[int, ...],
    at_once: int,
    at_random: bool,
    alone: bool,
    peak: bool,
    learning: bool,
    poison: bool,
) -> None:
    broken = check_random(folder, seeds, at_once) if at_random else []
    if alone:
        with ThreadPoolExecutor(at_once) as pool:
            broken += chain(*pool.map(check_alone, (folder / name for name in ONCE_A_NIGHT)))
    if peak:
        broken += check_peak(folder / "peak")
    if learning:
        broken += check_learning(folder / "learning")
    for tasks in poisoning.TASKS if poison else ():
        broken += check_poisoning(folder / f"poisoning-{tasks}", tasks)
    print(*broken, f"{len(broken)} breaches", sep="\n")
    sys.exit(bool(broken))


def check_random(folder: Path, seeds: tuple[int, ...], at_once: int) -> list[str]:
    trials = [TRIALS[seed] for seed in seeds or TRIALS]
    with ThreadPoolExecutor(at_once) as pool:
        outcomes = list(pool.map(lambda trial: run_and_check(trial, folder / f"seed-{trial.seed}"), trials))
    records = [record for record, _ in outcomes if record]
    broken = [breach for _, found in outcomes for breach in found]
    summarise(records)
    if not seeds and sum(len(record.faults) for record in records) < LEAST_FAULTS:
        broken.append(f"fewer than {LEAST_FAULTS} faults fired")
    return broken


def run_and_check(trial: Trial | RigTrial, folder: Path) -> tuple[Record | None, list[str]]:
    try:
        if not folder.exists():
            trial.run(folder)
        record = trial.read(folder) if isinstance(trial, RigTrial) else Record(folder / "workload", folder / "run")
    except (CalledProcessError, FileNotFoundError, AssertionError, TimeoutError) as error:
        return None, [f"seed {trial.seed} did not finish ({error!r}): see the logs in {folder}"]
    found = breaches(record, trial.window_allows) + audit(record) if isinstance(trial, Trial) else breaches(record)
    print(f"seed {trial.seed}: {len(record.faults)} faults, {len(found)} breaches", flush=True)
    return record, [f"seed {trial.seed}: {breach}" for breach in found]


def audit(record: Record) -> list[str]:
    return [f"audit: {breach.what}" for verdict in audit_run(record.run) for breach in verdict.breaches]


def summarise(records: list[Record]) -> None:
    faults = [fault for record in records for fault in record.faults]
    injected = [line for record in records for line in record.events("injected")]
    updates = [line for record in records for line in record.updates()]
    regroupings = [line for record in records for line in record.lines("regrouped")]
    print(f"\n{len(faults)} faults fired")
    for role in sorted({fault["role"] for fault in faults}):
        ours = [fault for fault in faults if fault["role"] == role]
        pauses = [pause for record in records if (pause := liveness.longest_pauses(record).get(role))]
        longest = max(pauses, key=lambda wait: wait.seconds)
        show(role, Counter(fault["action"] for fault in ours))
        show("  at points", Counter(fault["point"] for fault in ours if fault.get("point")))
        print(f"  longest pause: {longest.seconds:.1f} s ({longest.what})")
    show("on devices", Counter(" ".join(filter(None, (line["what"], line.get("disk")))) for line in injected))
    show("refused", Counter(line["reason"] for record in records for line in record.lines("refusal")))
    show("clusters", Counter(change for line in regroupings for change in ("founded", "ended") for _ in line[change]))
    show("slots left behind", Counter("freed" if ok else "kept" for r in records for _, ok in liveness.left_slots(r)))
    late = sum(line["late"] for record in records for line in record.events("trained"))
    sent_back = sum(max(len(line["applied"]) - 1, 0) for record in records for line in record.events("trained"))
    print(f"{sum(len(record.replica_updates()) for record in records)} updates of replicas; {late} late gradients")
    stored = sum(part["examples"] for record in records for each in record.replica_updates() for part in each["legs"])
    print(f"devices were sent back {sent_back} times; {stored} examples moved a replica")
    acknowledged = sum(len({line["update"] for line in record.events("acked")}) for record in records)
    carried, examples = (sum(line[field] for line in updates) for field in ("carried", "examples"))
    print(f"{acknowledged} updates acknowledged; {len(updates)} saved, {carried} of them carried; {examples} examples")


def check_alone(folder: Path) -> list[str]:
    faults, split_servers = ONCE_A_NIGHT[folder.name]
    if not folder.exists():
        fail_once_a_night(folder, faults, split_servers)
    record = Record(folder / "workload", folder / "run")
    stalls = list(delays.stalls(record))
    for fault in record.faults:
        others_s, any_s, _ = delays.delay_of(fault, stalls)
        kind = f"{delays.kind_of(fault)}, with {split_servers} workers"
        print(f"{kind}: other workers {others_s:.1f} s, any device {any_s:.1f} s\n", end="", flush=True)
    unfired = ["a fault did not fire"] * (len(faults) - len(record.faults))
    return [
        f"{folder.name}: {each}"
        for each in (*breaches(record), *audit(record), *delays.faults_cost_little(record), *unfired)
    ]


def check_peak(folder: Path) -> list[str]:
    if not folder.exists():
        fail_each_role_at_peak(folder)
    record = Record(folder / "workload", folder / "run")
    for role, wait in sorted(liveness.longest_pauses(record).items()):
        print(f"{role} alone, at peak: {wait.seconds:.1f} s ({wait.what})")
    return [f"peak: {breach}" for breach in breaches(record)]


def check_poisoning(folder: Path, tasks: str) -> list[str]:
    if not folder.exists():
        poisoning.run_clean_and_poisoned(folder, seed=1, devices=200, examples=200, tasks=tasks)
    return compare_losses(folder, poisoning.POISONS)


def check_learning(folder: Path) -> list[str]:
    if not folder.exists():
        poisoning.run_calm_and_troubled(folder, seed=1, faults=30)
    return compare_losses(folder, ("faults",))


def compare_losses(folder: Path, harms: tuple[str, ...]) -> list[str]:
    broken, losses = [], {}
    for name in ("clean", *harms):
        record = Record(folder / name / "workload", folder / name / "run")
        losses[name] = poisoning.held_out_losses(record)
        print(f"held-out loss, {name}:", ", ".join(f"{task} {loss:.4f}" for task, loss in losses[name].items()))
        broken += [f"{name}: {breach}" for breach in breaches(record)]
        for task, loss in losses[name].items():
            if not loss <= losses["clean"][task] + poisoning.ALLOWED_LOSS:
                broken.append(f"{name}: the loss on {task} rose from {losses['clean'][task]:.4f} to {loss:.4f}")
    return broken


def show(label: str, counts: Counter[str]) -> None:
    print(f"{label}:", ", ".join(f"{name} {count}" for name, count in sorted(counts.items())) or "none")


if __name__ == "__main__":
    main()
