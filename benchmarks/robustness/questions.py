"""Whether owners of many unanswered legs stay alive while those legs' devices check in again and again.

    python -m benchmarks.robustness.questions 25000 --rate 6000

Each such check-in makes a coordinator ask the cluster's owner to settle the device's legs. This asks as coordinators
did before they took turns. It prints how often the cluster was taken over, and why any server ended.
"""

import asyncio
import json
import random
import tempfile
import time
from pathlib import Path

import click
import msgspec
import uvloop

from benchmarks.control_plane.crowd import names
from benchmarks.control_plane.jam import give_each_an_update
from fleettune.store.settling import _ASKED, Unfinished
from tests.support.rig import running_rig

BURSTS_A_SECOND = 10


async def measure(folder: Path, legs: int, rate: int, seconds: float) -> None:
    async with running_rig(folder, {"aggregator": 2}) as rig:
        await give_each_an_update(rig, fleet := names(legs))
        cluster, dice = rig.ledger.state.clusters["c1"], random.Random(0)
        first_term, before, until = cluster.term, rig.cpu_s(), time.monotonic() + seconds
        while time.monotonic() < until:
            for device in dice.choices(fleet, k=rate // BURSTS_A_SECOND):
                question = Unfinished(cluster="c1", term=cluster.term, device=device, through=1)
                await rig.store.bus.publish(_ASKED, msgspec.msgpack.encode(question))
            await asyncio.sleep(1 / BURSTS_A_SECOND)
        figures = {"legs": legs, "takeovers": cluster.term - first_term, "trouble": rig.trouble()[:3]}
        print(json.dumps(figures | {"cpu_s": rig.cpu_s_since(before)}), flush=True)


@click.command(help=__doc__)
@click.argument("legs", type=int)
@click.option("--rate", default=6000, help="Questions a second.")
@click.option("--seconds", default=160.0)
def main(**options: float) -> None:
    with tempfile.TemporaryDirectory() as folder:
        uvloop.run(measure(Path(folder), **options))


if __name__ == "__main__":
    main()
