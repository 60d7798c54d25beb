"""The time from a round's close to its verdicts, when every voter comes at once.

    python -m benchmarks.control_plane.votes --tasks 3 --voters 233 --window-s 120

A coordinator, a split server and the store are real. The night's training is made up, and the voters are light: they
call as real ones do, and send noise of the size of real activations. A task has about 256 voters at most, whatever
the size of the fleet.
"""

import asyncio
import json
import tempfile
import time
from collections import Counter
from pathlib import Path

import click
import uvloop
from msgspec.structs import replace

from benchmarks.control_plane import made_up_nights
from benchmarks.control_plane.crowd import crowd, names
from benchmarks.control_plane.year import propose_all
from fleettune.ledger import records
from fleettune.model.adapter import VERSION_CODEC, of_layers, pack
from fleettune.model.base import SMALL_MODEL
from fleettune.model.config import ModelConfig
from fleettune.store.labels import Label
from fleettune.store.presence import Roster
from fleettune.store.versions import write_version
from tests.support.models import random_adapter
from tests.support.rig import Rig, running_rig

WORK = records.Work(1, 8, 200, 32, 1.0)


async def make_up_a_night(rig: Rig, config: ModelConfig, devices: list[str]) -> None:
    """Each device trains one leg, and each cluster gets a version of its own."""
    ledger, state, clusters = rig.ledger, rig.ledger.state, list(rig.ledger.state.clusters)
    homes = {name: clusters[index % len(clusters)] for index, name in enumerate(devices)}
    reports = [records.BacklogReport(name, 1, "scanner", WORK.examples, homes[name], measures=True) for name in devices]
    await propose_all(ledger, reports)
    await propose_all(
        ledger, [replace(made_up_nights.assignment(state, name, 0), cluster=homes[name]) for name in homes]
    )
    legs, replicas = list(state.legs.values()), {}
    for name in clusters:
        own = [leg for leg in legs if leg.assignment.cluster == name]
        steps = [records.LegSteps(leg.number, leg.assignment.device, WORK.examples, (0,), WORK.examples) for leg in own]
        replicas[name] = records.ReplicaUpdate(state.number, steps, 1, b"")
    await propose_all(ledger, made_up_nights.versions(state, replicas))
    await propose_all(ledger, [made_up_nights.update(leg, WORK) for leg in legs])
    recipe = rig.deployment.recipe
    adapter, cut = random_adapter(config, recipe.version_rank), recipe.cut
    halves = [pack(of_layers(adapter, layers), VERSION_CODEC) for layers in (range(cut), range(cut, config.layers))]
    for version in made_up_nights.versions(state, {}):
        weights = await write_version(rig.store, Label(f"version-{version.cluster}", version.parent + 1), *halves)
        await propose_all(ledger, [replace(version, weights=weights, rank=recipe.version_rank)])


async def measure(folder: Path, model: Path, tasks: int, voters: int, window_s: float | None, **how: int) -> None:
    config, devices = ModelConfig.load(model), names(tasks * voters)
    async with (
        running_rig(folder, model=str(model), coordinator={"held_back": 8}) as rig,
        crowd(rig, len(devices), "vote", within_s=1, width=config.width, **how) as go,
    ):
        state, split_servers = rig.ledger.state, await Roster.of(rig.store, "split")

        def engines_busy_s() -> float:
            return sum(each.busy_s for each in split_servers.alive())

        with rig.paused("aggregator-1"):
            await rig.create_cluster(tasks)
            await rig.open_round([*devices, "switched-off"], window_s or 4 * 3600)
            await rig.until(split_servers.alive)
            await make_up_a_night(rig, config, devices)
            voting = asyncio.create_task(go())
            if not window_s:
                await rig.ledger.propose(records.CloseRound(1, "by hand"))
            await rig.until(lambda: not state.round.open, 4 * 3600)
            before, busy_s, closed_at = rig.cpu_s(), engines_busy_s(), time.monotonic()
            await rig.until(lambda: state.reviewed, 3600)
            figures = {"verdict_s": round(time.monotonic() - closed_at, 1), "cpu_s": rig.cpu_s_since(before)}
            figures["engines_s"] = round(engines_busy_s() - busy_s, 1)
            reviews = [each.reviews[-1] for each in state.clusters.values()]
            figures |= {"outcomes": Counter(each.name for each in reviews), "votes": sum(x.devices for x in reviews)}
            print(json.dumps({"tasks": tasks, "voters": len(devices), **figures, **await voting}), flush=True)


@click.command(help=__doc__)
@click.option("--model", type=click.Path(exists=True, path_type=Path), default=SMALL_MODEL)
@click.option("--tasks", default=3)
@click.option("--voters", default=233, help="Of each task.")
@click.option("--examples", default=8, help="That each voter measures, under two versions.")
@click.option("--window-s", type=float, help="The round then closes as its window ends, and not at once.")
def main(**options: float) -> None:
    with tempfile.TemporaryDirectory() as folder:
        uvloop.run(measure(Path(folder), **options))


if __name__ == "__main__":
    main()
