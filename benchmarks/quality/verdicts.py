"""How many ruined and sound nights are released, in seeded fleets of 3 to 40 devices with slow and absent voters.

    python -m benchmarks.quality.verdicts [--fleets N] [--first-seed N] [--held-back N]

The ledger, the coordinator's wait and the devices' votes are real, and time is simulated. The losses are those of real
versions, from `benchmarks.quality.marked_nights`. Prints a line of JSON. Exits with 1 if a ruined night is released.
"""

import asyncio
import json
import os
import sys
from collections import Counter, defaultdict
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

import click

from fleettune.device.training import measuring
from tests.support.gate_nights import Night, RecordedFleet


def nights_of(seed: int, held_back: int | None) -> list[Night]:
    with (
        TemporaryDirectory() as folder,
        asyncio.Runner() as runner,
        patch.object(measuring, "losses_under", lambda device, *rest: device.losses_under(*rest)),
        patch.object(os, "fsync", lambda _: None),
    ):
        return RecordedFleet(Path(folder), runner, seed, held_back).nights()


def groups_of(night: Night) -> list[str]:
    if night.is_ruined:
        return ["ruined", f"ruined for {night.kind}"]
    if night.kind != "sound":
        return ["swapped answers, no worse than the release"]
    if not night.all_answer:
        return ["sound, some unheard"]
    size = "3 to 5" if night.devices <= 5 else "6 to 19" if night.devices < 20 else "20 to 40"
    return ["sound, all answer", f"sound, all answer, {night.task}", f"sound, all answer, {size} devices"]


@click.command()
@click.option("--fleets", default=200)
@click.option("--first-seed", default=0)
@click.option("--held-back", type=int, help="As `coordinator.held_back`.")
def main(fleets: int, first_seed: int, held_back: int | None) -> None:
    outcomes: dict[str, Counter[str]] = defaultdict(Counter)
    for seed in range(first_seed, first_seed + fleets):
        for night in nights_of(seed, held_back):
            for group in groups_of(night):
                outcomes[group][night.outcome] += 1
            if night.is_ruined and night.outcome == "released":
                click.echo(f"Seed {seed}: {night}", err=True)
    facts = {"fleets": fleets, "first_seed": first_seed, "held_back": held_back}
    print(json.dumps(facts | dict(sorted(outcomes.items()))))
    sys.exit(bool(outcomes["ruined"]["released"]))


if __name__ == "__main__":
    main()
