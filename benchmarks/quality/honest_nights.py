"""What the gate costs an honest fleet: ten nights through the real commands, with quiet days and idle devices.

    python -m benchmarks.quality.honest_nights FOLDER [--devices N] [--task NAME] [--seed N]

Prints a line of JSON with each night's outcome, and the examples that were saved and set aside.
"""

import json
from pathlib import Path
from random import Random

import click

from fleettune.coordinator.settings import Settings
from fleettune.lab.workloads import kestrel
from tests.support.site import running_site

QUIET_NIGHTS = 4, 8
IDLE_SHARE = 0.3


@click.command()
@click.argument("folder", type=click.Path(path_type=Path))
@click.option("--devices", default=20)
@click.option("--task", default="damage", type=click.Choice(list(kestrel.TASKS)))
@click.option("--examples", default=100, help="The mean for a device on a usual day. A quiet day has a tenth.")
@click.option("--seed", default=0)
def main(folder: Path, devices: int, task: str, examples: int, seed: int) -> None:
    folder.mkdir(parents=True)
    rng, work, nights, saved, set_aside = Random(seed), kestrel.load(task, seed, 1), [], 0, 0
    with running_site(folder.resolve(), f"coordinator.held_back={Settings.held_back}") as site:
        for night in range(1, 11):
            for device in range(devices):
                count = round(examples * rng.uniform(0.5, 1.5) / (10 if night in QUIET_NIGHTS else 1))
                is_idle = night > 1 and rng.random() < IDLE_SHARE
                site.write(f"d{device}/{night}.jsonl", work.examples(rng, 0, 0 if is_idle else count))
                if night == 1:
                    site.device(f"d{device}")
            saved += site.json("open", "--wait")["examples"]
            latest = [each["review"] for each in site.json("status")["clusters"] if each["review"]]
            reviews = [each for each in latest if each["round"] == night]
            nights.append("+".join(each["outcome"] for each in reviews))
            set_aside += sum(each["set_aside"] for each in reviews)
            for each in reviews:
                click.echo(f"{night} {each['cluster']} {each['outcome']}: {each['why']}", err=True)
    facts = {"devices": devices, "task": task, "examples": examples, "seed": seed}
    print(json.dumps(facts | {"nights": nights, "saved": saved, "set_aside": set_aside}))


if __name__ == "__main__":
    main()
