"""What fingerprints alone make of a fleet, with no servers and so no unions; and how fast 40,000 are clustered.

    python -m benchmarks.clusters.fleets [--seeds 3] [--first-seed N]

A device is *pure* if the centre that it chooses is mostly of its task: the most that unions could then get right.
"""

import random
import time
from collections import Counter
from dataclasses import replace
from multiprocessing import Pool

import click
import numpy as np

from benchmarks.clusters import corpora
from benchmarks.clusters.nights import JUDGED, paired
from fleettune.coordinator.clusters.clustering import cluster_for, regroup
from fleettune.device.examples.encoding import Examples
from fleettune.device.training.fingerprint import WINDOW, choose, fingerprint
from fleettune.device.training.gradient import Sketcher
from fleettune.lab.workloads import kestrel
from fleettune.lab.workloads.fleet import Member, Scenario
from fleettune.lab.workloads.writer import gathered
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.tokens import Encoder
from fleettune.wire import fingerprint as wire
from fleettune.wire import fleet_pb2 as pb

SKETCHER, ENCODER = Sketcher(BaseModel(SMALL_MODEL)), Encoder(SMALL_MODEL)
SHARES = (0.4, 0.3, 0.2, 0.1)


def scenarios(seed: int) -> dict[str, Scenario]:
    names = random.Random(seed).sample([name for name in corpora.FRESH if "twin" not in name], 5)
    easy = Scenario(devices=200, examples=200, seed=seed, tasks=kestrel.SHARES)
    real = replace(easy, tasks=dict(zip(names, SHARES, strict=False)))
    return {
        "Kestrel, easy": easy,
        "Kestrel, 25 examples each": replace(easy, examples=25),
        "Kestrel, a twin of equal size": replace(easy, tasks={**kestrel.SHARES, "damage-twin": 0.5}),
        "Kestrel, a twin on 13%": replace(easy, tasks={**kestrel.SHARES, "damage-twin": 0.15}),
        "real text, four tasks": real,
        "real text, 60 examples each": replace(real, examples=60),
        "real text, 25 examples each": replace(real, examples=25),
        "real text, a fifth task on 3%": replace(real, tasks={**real.tasks, names[4]: 0.031}),
        "real text, 30% drift": replace(real, drift=0.3),
        "real text, same prompts, other answers": replace(real, tasks={"character_class": 1, "code_point": 1}),
        "real text, same prompts, labels exchanged": replace(real, tasks={"field": 1, "field-twin": 1}),
    }


def days(scenario: Scenario) -> list[tuple[str, list]]:
    """Each device's last task, and its examples."""
    tasks = {name: corpora.load(name, scenario.seed, scenario.depots) for name in scenario.task_names}
    members = [Member(scenario, row) for row in range(scenario.devices)]
    held = [(member.day(1).last_task, Examples.of(gathered(member, 1, tasks), ENCODER)) for member in members]
    return [(task, [examples[index] for index in range(len(examples))]) for task, examples in held if len(examples)]


def play(scenario: Scenario) -> tuple[int, float, float, float]:
    """The centres, the share of devices that are right and that are pure, and that share in the smallest task."""
    fleet = days(scenario)
    change = regroup([fingerprint(SKETCHER, day[: wire.MOST_EXAMPLES]) for _, day in fleet], {})
    centres = pb.Centres(centres=[new.centre for new in change.founded], clusters=map(str, range(len(change.founded))))
    tasks = {str(row): task for row, (task, day) in enumerate(fleet) if len(day) >= JUDGED}
    homes = {row: choose(SKETCHER, fleet[int(row)][1][-WINDOW:], centres) for row in tasks}
    most = {
        home: Counter(tasks[row] for row in tasks if homes[row] == home).most_common(1)[0][0] for home in homes.values()
    }
    pairs, smallest = paired(tasks, homes), min(scenario.tasks, key=scenario.tasks.__getitem__)
    return (
        len(change.founded),
        np.mean([pairs.get(task) == homes[row] for row, task in tasks.items()]),
        np.mean([most[homes[row]] == task for row, task in tasks.items()]),
        np.mean([most[homes[row]] == task for row, task in tasks.items() if task == smallest]),
    )


def at_scale(seed: int) -> None:
    """Each of 400 devices' examples stand for a hundred devices, with noise of their own."""
    fleet, rng = days(replace(scenarios(seed)["real text, four tasks"], devices=400)), np.random.default_rng(seed)
    started = time.process_time()
    sums = [(SKETCHER.mean(day) * len(day), len(day)) for day in (day[: wire.MOST_EXAMPLES] for _, day in fleet)]
    each_s = (time.process_time() - started) / sum(count for _, count in sums)
    drawn = (sums[index % len(sums)] for index in range(40_000))
    fingerprints = [wire.encode(rng.normal(sum_D, wire.noise(count)), count) for sum_D, count in drawn]
    started = time.process_time()
    centres = {str(index): [new.centre] for index, new in enumerate(regroup(fingerprints, {}).founded)}
    found = time.process_time()
    for each in fingerprints:
        cluster_for(pb.CheckInRequest(fingerprint=each), centres, {}, None)
    click.echo(
        f"\nIn CPU time, a sketch takes {1e6 * each_s:.0f} us an example. For 40,000 devices, {len(centres)} centres "
        f"are found in {found - started:.1f} s. Were none to choose for itself, all are placed in "
        f"{time.process_time() - found:.1f} s more."
    )


@click.command()
@click.option("--seeds", default=3, show_default=True)
@click.option("--first-seed", default=lambda: random.randrange(10**6), type=int, help="By default, a fresh one.")
def main(seeds: int, first_seed: int) -> None:
    click.echo(f"Seeds {first_seed} to {first_seed + seeds - 1}, each in turn.\n")
    click.echo("| fleet of 200 | tasks | centres | right, % | pure, % | smallest task pure, % |\n" + "| --- " * 6 + "|")
    by_seed = [scenarios(seed) for seed in range(first_seed, first_seed + seeds)]
    with Pool(2) as pool:
        for name, scenario in by_seed[0].items():
            counts, *shares = zip(*pool.map(play, [each[name] for each in by_seed]), strict=True)
            cells = [" ".join(f"{100 * share:.0f}" for share in column) for column in shares]
            click.echo(f"| {' | '.join([name, str(len(scenario.tasks)), ' '.join(map(str, counts)), *cells])} |")
    at_scale(first_seed)


if __name__ == "__main__":
    main()
