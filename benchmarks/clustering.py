"""How well the clusters follow the work, and how fast they are found.

    python benchmarks/clustering.py [--seeds 3] [--first-seed N]

Plays nights of check-ins against the clustering's own functions, with no servers. The real-text scenarios need the
Debian packages wordnet-base, dict-foldoc and fortunes.
"""

import random
import time
from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from statistics import mean

import click

from fleettune.coordinator.clustering import assign, differs, regroup
from fleettune.device.fingerprint import EXAMPLES, fingerprint
from fleettune.emulator.workloads import kestrel, text
from fleettune.emulator.workloads.fleet import Member, Scenario
from fleettune.emulator.workloads.task import Example, Task
from fleettune.emulator.workloads.writer import gathered
from fleettune.wire.fingerprint import SIZE

LEG = 128  # examples
JUDGED = 20  # a device with fewer examples is left out of the accuracy

CALM = Scenario(devices=200, examples=200, drift=0)
REAL = replace(CALM, tasks=text.SHARES)
SCENARIOS = {
    "Kestrel": CALM,
    "Kestrel, 12 devices": replace(CALM, devices=12),
    "Kestrel, 20 examples each": replace(CALM, examples=20),
    "Kestrel, two depots": replace(CALM, depots=2),
    "one task": replace(CALM, tasks={"chat": 1}),
    "six tasks": replace(CALM, tasks=dict.fromkeys(kestrel.TASKS, 1)),
    "a rare task (2%)": replace(CALM, tasks={**kestrel.SHARES, "repair": 0.02}),
    "twin tasks": replace(CALM, tasks={**kestrel.SHARES, "damage-twin": 0.15}),
    "40% drift": replace(CALM, drift=0.4),
    "30% drift to a new task": replace(CALM, drift=0.3, drift_to="booking"),
    "30% drift to a new twin": replace(CALM, drift=0.3, drift_to="damage-twin", tasks={"damage": 1}),
    "real text": REAL,
    "real text, 30 devices": replace(REAL, devices=30),
    "real text, 30 examples each": replace(REAL, examples=30),
    "real text, three depots": replace(REAL, depots=3),
    "real text, one task (labels)": replace(REAL, tasks={"category": 1}),
    "real text, one task (prose)": replace(REAL, tasks={"define": 1}),
    "real text, 40% drift": replace(REAL, drift=0.4),
    "real text, 30% drift to a new task": replace(REAL, drift=0.3, drift_to="ending"),
}


@dataclass
class Coordinator:
    """What a coordinator does with fingerprints, and no more."""

    recorded: dict[str, bytes] = field(default_factory=dict)
    centres: dict[str, bytes] = field(default_factory=dict)
    homes: dict[str, str] = field(default_factory=dict)
    moves: Counter[str] = field(default_factory=Counter)
    records: int = 0
    founded: int = 0

    def check_in(self, device: str, sketch: bytes) -> None:
        before = self.homes.get(device)
        if self.centres:
            self.homes[device] = assign(sketch, self.centres, before if before in self.centres else None)
        moved = self.homes.get(device) != before
        self.moves[device] += moved and before is not None
        if device not in self.recorded or moved or differs(self.recorded[device], sketch):
            self.recorded[device] = sketch
            self.records += 1

    def regroup(self) -> bool:
        if change := regroup(list(self.recorded.values()), self.centres):
            new = {f"c{self.founded + index}": founding.centre for index, founding in enumerate(change.founded)}
            self.centres = change.kept | new
            self.founded += len(new)
        return change is not None


def accuracy(tasks: Mapping[str, str], homes: Mapping[str, str]) -> float:
    """Tasks and clusters are paired one to one, so that neither lumping nor splitting pays."""
    paired: dict[str, str] = {}
    overlaps = Counter((task, homes[device]) for device, task in tasks.items())
    for (task, cluster), _ in overlaps.most_common():
        if task not in paired and cluster not in paired.values():
            paired[task] = cluster
    return sum(overlaps[pair] for pair in paired.items()) / len(tasks)


def load(scenario: Scenario) -> dict[str, Task]:
    return {
        name: (kestrel if name in kestrel.TASKS else text).load(name, scenario.seed, scenario.depots)
        for name in scenario.task_names
    }


def check_ins(examples: list[Example]) -> list[bytes]:
    """One before each leg, and one when nothing is left."""
    starts = [max(0, min(start, len(examples) - EXAMPLES)) for start in range(0, len(examples) + LEG, LEG)]
    return [fingerprint(examples[start : start + EXAMPLES]) for start in starts]


def night(scenario: Scenario) -> tuple[float, Coordinator, int]:
    """The accuracy at its end, the coordinator, and the number of check-ins."""
    tasks, members = load(scenario), [Member(scenario, row) for row in range(scenario.devices)]
    data = {member.id: examples for member in members if (examples := gathered(member, 1, tasks))}
    calls = {device: iter(check_ins(examples)) for device, examples in data.items()}
    rng, coordinator = random.Random(scenario.seed), Coordinator()
    for count, device in enumerate(rng.sample(sorted(data), len(data)), start=1):
        coordinator.check_in(device, fingerprint(data[device][:EXAMPLES]))
        if count in (3, len(data) // 10, len(data) // 3, len(data)):  # the first regroupings see part of the fleet
            coordinator.regroup()
    turns = [device for device, examples in data.items() for _ in range(0, len(examples) + LEG, LEG)]
    coordinator.moves.clear()
    coordinator.homes.clear()
    coordinator.records = 0
    for count, device in enumerate(rng.sample(turns, len(turns))):
        coordinator.check_in(device, next(calls[device]))
        if count % max(4, len(turns) // 30) == 0:
            coordinator.regroup()
    truth = {member.id: member.day(1).last_task for member in members if len(data.get(member.id, ())) >= JUDGED}
    return accuracy(truth, coordinator.homes), coordinator, len(turns)


def at_scale(seed: int) -> None:
    """40,000 fingerprints, each of examples of its own, with a rare task and 2% of made-up bytes."""
    scenario = replace(CALM, devices=40_000, seed=seed, tasks={**kestrel.SHARES, "damage-twin": 0.1, "repair": 0.003})
    tasks, rng, coordinator = load(scenario), random.Random(seed), Coordinator()
    truth, spent = {}, 0.0
    for member in (Member(scenario, row) for row in range(scenario.devices)):
        if rng.random() < 0.02:
            coordinator.recorded[member.id] = rng.randbytes(SIZE)
            continue
        examples = tasks[member.task].examples(rng, member.depot, EXAMPLES)
        started = time.process_time()
        coordinator.recorded[member.id] = fingerprint(examples)
        spent += time.process_time() - started
        truth[member.id] = member.task
    click.echo(f"\nOne fingerprint: {1000 * spent / len(truth):.2f} ms. With 40,000 devices, in CPU time:")
    started = time.process_time()
    coordinator.regroup()
    found = time.process_time()
    homes = {device: assign(sketch, coordinator.centres, None) for device, sketch in coordinator.recorded.items()}
    assigned = time.process_time()
    changed = coordinator.regroup()
    click.echo(f"  {len(coordinator.centres)} clusters of {len(tasks)} found in {found - started:.2f} s")
    click.echo(
        f"  every device assigned, one at a time, in {assigned - found:.2f} s: {accuracy(truth, homes):.2%} right"
    )
    click.echo(f"  regrouped again in {time.process_time() - assigned:.2f} s: {'a change' if changed else 'no change'}")


@click.command()
@click.option("--seeds", default=3, show_default=True)
@click.option("--first-seed", default=lambda: random.randrange(10**6), type=int, help="By default, a fresh one.")
def main(seeds: int, first_seed: int) -> None:
    click.echo(f"Seeds {first_seed} to {first_seed + seeds - 1}\n")
    click.echo("| scenario | tasks | clusters | right, mean | worst | moved twice | check-ins recorded |")
    click.echo("| --- | --- | --- | --- | --- | --- | --- |")
    for name, scenario in SCENARIOS.items():
        nights = [night(replace(scenario, seed=seed)) for seed in range(first_seed, first_seed + seeds)]
        rights, coordinators, calls = zip(*nights, strict=True)
        clusters = "/".join(map(str, sorted({len(coordinator.centres) for coordinator in coordinators})))
        flapped = mean(sum(moves > 1 for moves in c.moves.values()) / scenario.devices for c in coordinators)
        recorded = (sum(c.records - len(c.homes) for c in coordinators)) / sum(calls)
        cells = (
            name,
            len(scenario.task_names),
            clusters,
            *(f"{x:.1%}" for x in (mean(rights), min(rights), flapped, recorded)),
        )
        click.echo(f"| {' | '.join(map(str, cells))} |")
    at_scale(first_seed)


if __name__ == "__main__":
    main()
