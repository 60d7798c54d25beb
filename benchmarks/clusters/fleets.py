"""What the clustering makes of whole fleets, night after night. The product's code decides, with no servers.

    python -m benchmarks.clusters.fleets [--devices 200] [--seeds 3] [--first-seed N] [--only WORD] [--tuning]

*Together* is the share of devices in their task's largest cluster, on the worst night. *Misplaced* is the share of
examples that were trained in a cluster which is mostly another task's, on the worst night.
"""

import random
import re
import time
from dataclasses import replace
from multiprocessing import Pool

import click
import numpy as np

from benchmarks.clusters import corpora
from fleettune.coordinator.clusters.clustering import centres_message
from fleettune.coordinator.clusters.fingerprints import Report
from fleettune.lab.workloads import kestrel, long_tail
from fleettune.lab.workloads.fleet import Scenario
from fleettune.wire import fingerprint as wire
from tests.support.fleets import SKETCHER, Day, Fleet, Night, SimulatedDevice, days_of

SHARES = (0.4, 0.3, 0.2, 0.1)
LONG_TAILED = {f"long-{name}": share for name, share in long_tail.SHARES.items()}


def scenarios(easy: Scenario, sources: list[str]) -> dict[str, Scenario]:
    names = random.Random(easy.seed).sample([name for name in sources if "twin" not in name], 5)
    real = replace(easy, tasks=dict(zip(names, SHARES, strict=False)))
    return {
        "Kestrel, long-tailed": replace(easy, tasks=LONG_TAILED),
        "Kestrel": easy,
        "Kestrel, 25 examples each": replace(easy, examples=25),
        "Kestrel, with a twin": replace(easy, tasks={**kestrel.SHARES, "damage-twin": 0.5}),
        "Kestrel, a new task on 3%": replace(easy, drift=0.03, drift_to="repair", drift_night=2),
        "one label favoured": replace(easy, tasks={"favoured": 1}),
        "real text": real,
        "real text, 60 examples each": replace(real, examples=60),
        "real text, a new task on 3%": replace(real, drift=0.03, drift_to=names[4], drift_night=2),
        "real text, every device drifts": replace(real, drift=1),
    }


def favouring(scenario: Scenario, night: int) -> dict[str, Day]:
    """Seven labels. Nine in ten of a device's examples are drawn from one of them."""
    rng, labels = random.Random(f"{scenario.seed} {night}"), corpora.by_label(7)

    def draw(row: int) -> tuple[str, object]:
        return "favoured", rng.choice(labels[row % 7] if rng.random() < 0.9 else rng.choice(labels))

    return {f"k{row}": [draw(row) for _ in range(scenario.examples // 2)] for row in range(scenario.devices)}


def play(scenario: Scenario) -> list[str]:
    names = [name for name in scenario.task_names if name != "favoured"]
    fleet, tasks = Fleet(), {name: corpora.load(name, scenario.seed, scenario.depots) for name in names}
    numbers = range(1, scenario.nights + 1)
    nights = [fleet.night(days_of(scenario, tasks, n) if tasks else favouring(scenario, n)) for n in numbers]
    homes = {task: nights[-1].largest(task) for task in {task for task, _ in nights[-1].homes.values()}}
    sharing = [sorted(task for task in homes if homes[task] == home) for home in sorted(set(homes.values()))]
    return [
        str(len(fleet.state.centres)),
        f"{100 * min(night.together for night in nights):.0f}",
        f"{100 * max(night.misplaced for night in nights):.1f}",
        " and ".join("+".join(each) for each in sharing if len(each) > 1) or "-",
    ]


def at_scale(seed: int, devices: int) -> str:
    """Kestrel's first night. Each of 400 devices stands for many, whose fingerprints have noise of their own."""
    scenario = Scenario(devices=400, examples=600, seed=seed, tasks=LONG_TAILED)
    days = days_of(scenario, {name: corpora.load(name, seed, scenario.depots) for name in scenario.task_names})
    few = [device for day in days.values() if len((device := SimulatedDevice(day, seed)).tasks)]
    sums = [SKETCHER.mean(each.examples.some(0, min(each.chooser.runs[0].stop, wire.MOST_EXAMPLES))) for each in few]
    counts = [min(each.chooser.runs[0].stop, wire.MOST_EXAMPLES) for each in few]
    rng, fleet, spent_s = np.random.default_rng(seed), Fleet(), 0.0
    picks = rng.integers(len(few), size=devices)
    noised = [wire.encode(rng.normal(sums[at] * counts[at], wire.noise(counts[at])), counts[at]) for at in picks]
    fleet.begin_night(map(str, range(devices)))
    for callers in (2000, 4000, devices, devices, devices):
        requests = [each.check_in(centres_message(fleet.state)) for each in few]
        seen = [Report.of(request).sighting for request in requests]
        fleet.reports = {str(row): Report(noised[row], seen[at]) for row, at in enumerate(picks[:callers])}
        started = time.process_time()
        fleet.regroup()
        spent_s = max(spent_s, time.process_time() - started)
    night = Night(homes={str(row): (each.tasks[0], requests[row].cluster) for row, each in enumerate(few)})
    return (
        f"Seed {seed}: {devices:,} devices of Kestrel, long-tailed, have {len(fleet.state.centres)} clusters, with "
        f"{100 * night.together:.0f}% together. A regrouping took at most {spent_s:.1f} s of CPU."
    )


@click.command()
@click.option("--devices", default=200, show_default=True)
@click.option("--nights", default=3, show_default=True)
@click.option("--seeds", default=3, show_default=True)
@click.option("--first-seed", default=lambda: random.randrange(10**6), type=int, help="By default, a fresh one.")
@click.option("--only", default="", help="Only the fleets whose names match this pattern.")
@click.option("--tuning", is_flag=True, help="Use the text on which the constants were chosen.")
def main(devices: int, nights: int, seeds: int, first_seed: int, only: str, tuning: bool) -> None:
    click.echo(f"Seeds {first_seed} to {first_seed + seeds - 1}, each in turn. Nights: {nights}.\n")
    click.echo(f"| fleet of {devices} | tasks | clusters | together, % | misplaced, % | tasks that share a cluster |")
    click.echo("| --- " * 6 + "|")
    easy = Scenario(devices=devices, examples=200, nights=nights, tasks=kestrel.SHARES)
    sources = list(corpora.TUNING if tuning else corpora.FRESH)
    by_seed = [scenarios(replace(easy, seed=seed), sources) for seed in range(first_seed, first_seed + seeds)]
    with Pool(min(seeds, 3)) as pool:
        for name in (name for name in by_seed[0] if re.search(only, name)):
            cells = map(", ".join, zip(*pool.map(play, [each[name] for each in by_seed]), strict=True))
            click.echo(f"| {' | '.join([name, str(len(by_seed[0][name].task_names)), *cells])} |")
        if re.search(only, "at scale"):
            click.echo("\n" + "\n".join(pool.starmap(at_scale, [(first_seed + n, 40_000) for n in range(seeds)])))


if __name__ == "__main__":
    main()
