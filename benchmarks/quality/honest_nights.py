"""What the gate costs an honest fleet: nights through the real commands, with uneven devices and quiet days.

    python -m benchmarks.quality.honest_nights FOLDER [--nights N] [--devices N] [--task NAME | --file JSONL]

Prints a line of JSON with each night's outcome, and with how many releases behind the devices were each morning.
"""

import json
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from random import Random

import click

from fleettune.coordinator.settings import Settings
from fleettune.device.adapter_folder import Facts
from fleettune.lab.workloads import kestrel
from tests.support.site import Site, running_site, until

QUIET_EVERY = 4
IDLE_SHARE = 0.3


@click.command()
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--nights", default=10)
@click.option("--devices", default=20)
@click.option("--task", default="damage", type=click.Choice(list(kestrel.TASKS)))
@click.option("--file", type=click.File(), help="Prompts and completions of one task, each dealt out once.")
@click.option("--examples", default=100, help="The mean for a device on a usual day. A quiet day has a tenth.")
@click.option("--noise", default=0.0, help="The share of examples that are given another one's answer.")
@click.option("--set", "settings", multiple=True, help="As for `fleettune init`.")
@click.option("--seed", default=0)
def main(
    folder: Path,
    nights: int,
    devices: int,
    task: str,
    file: list[str] | None,
    examples: int,
    noise: float,
    settings: tuple[str, ...],
    seed: int,
) -> None:
    folder.mkdir(parents=True)
    rng, work = Random(seed), kestrel.load(task, seed, 1)
    pool = [(each["prompt"], each["completion"]) for each in map(json.loads, file or [])]
    rng.shuffle(pool)
    sizes = [rng.lognormvariate(-0.25, 0.7) for _ in range(devices)]
    outcomes, behind, releases, started = [], Counter[int](), dict[str, list[str]](), time.monotonic()
    shipped = (
        f"coordinator.held_back={Settings().most_held_back(is_small_fleet=True)}",
        f"coordinator.quorum={Settings.quorum}",
    )
    with running_site(folder.resolve(), *shipped, *settings) as site:
        for night in range(1, nights + 1):
            for device, size in enumerate(sizes):
                count = round(examples * size * rng.uniform(0.5, 1.5) / (1 if night % QUIET_EVERY else 10))
                count *= night == 1 or rng.random() > IDLE_SHARE
                day = [pool.pop() for _ in range(min(count, len(pool)))] if file else work.examples(rng, 0, count)
                day = [(prompt, rng.choice(day)[1] if rng.random() < noise else answer) for prompt, answer in day]
                site.write(f"d{device}/{night}.jsonl", day)
                if night == 1:
                    site.device(f"d{device}")
            site.run("open", "--wait")
            for each in _morning(site):
                if (review := each["review"]) and review["round"] == night:
                    outcomes.append(review["outcome"])
                    releases.setdefault(each["name"], []).extend(
                        [review["weights"][-64:]] * (outcomes[-1] == "released")
                    )
                    click.echo(f"{night} {each['name']} {review['outcome']}: {review['why']}", err=True)
            tonight = [_releases_behind(site.folder / f"d{device}/.fleettune", releases) for device in range(devices)]
            click.echo(f"{night} behind: {tonight}", err=True)
            behind.update(tonight)
    facts = {
        "devices": devices,
        "task": getattr(file, "name", task),
        "examples": examples,
        "noise": noise,
        "seed": seed,
    }
    seen = {"outcomes": Counter(outcomes), "mornings_by_releases_behind": dict(sorted(behind.items()))}
    print(json.dumps(facts | seen | {"nights": outcomes, "seconds": round(time.monotonic() - started)}))


def _morning(site: Site) -> list[dict]:
    """The clusters' part of `status`, once every device has taken its release or turned it down."""

    def is_settled() -> bool:
        taken = filter(None, (each["adoption"] for each in site.json("status")["clusters"]))
        return all(each["taken"] + each["worse_on"]["devices"] >= each["offered"] for each in taken)

    with suppress(AssertionError):
        until(is_settled, timeout_s=20)
    return site.json("status")["clusters"]


def _releases_behind(state: Path, releases: dict[str, list[str]]) -> int:
    """Of the adapter that the device has in use. With none, it lacks all of some cluster's."""
    if facts := Facts.read(state / "adapter"):
        return releases[facts.cluster][::-1].index(facts.sha256)
    return max(map(len, releases.values()), default=0)


if __name__ == "__main__":
    main()
