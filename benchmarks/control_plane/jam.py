"""How fast a starved aggregator acknowledges updates, with few devices calling and with a standing backlog.

    python -m benchmarks.control_plane.jam 7000
    python -m benchmarks.control_plane.jam 700 --calm

Every device has an update from the start. The aggregator owns their cluster, and is paused whenever it has had more
than its share of a core.
"""

import asyncio
import json
import os
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import click
import psutil
import uvloop

from benchmarks.control_plane.all_at_once import IN_A_RECORD, make_up_legs, train_one_leg
from benchmarks.control_plane.crowd import crowd, names
from benchmarks.control_plane.year import propose_all
from fleettune.ledger import records
from fleettune.store.context import running
from tests.support.rig import Rig, running_rig


async def give_each_an_update(rig: Rig, fleet: list[str]) -> None:
    enrollments = [records.Enroll(fleet[at : at + IN_A_RECORD]) for at in range(0, len(fleet), IN_A_RECORD)]
    await propose_all(rig.ledger, enrollments)
    await rig.create_cluster()
    await rig.ledger.propose(records.RollCall("c1", await rig.open_round(["first"])))
    await make_up_legs(rig, fleet, await train_one_leg(rig))


async def starve(rig: Rig, share: float) -> NoReturn:
    """Gives the aggregator that share of one core. To pause its threads on many idle ones would use up most of it."""
    process = psutil.Process(rig.servers["aggregator-1"].child.pid)
    cores = process.cpu_affinity()
    _keep_to(process, [process.cpu_num()])
    began_at, had_s = time.monotonic(), sum(process.cpu_times()[:2])
    try:
        while True:
            is_over = sum(process.cpu_times()[:2]) - had_s > share * (time.monotonic() - began_at)
            process.suspend() if is_over else process.resume()
            await asyncio.sleep(0.005)
    finally:
        process.resume()
        _keep_to(process, cores)


def _keep_to(process: psutil.Process, cores: list[int]) -> None:
    for thread in process.threads():
        with suppress(ProcessLookupError):
            os.sched_setaffinity(thread.id, cores)


async def measure(folder: Path, devices: int, calm: bool, share: float, limit_s: float) -> None:
    how = {"within_s": 1.0, "limit_s": limit_s} | ({"at_once": 2} if calm else {})
    async with running_rig(folder, {"aggregator": 1}) as rig, crowd(rig, devices, "hand_in", **how) as go:
        await give_each_an_update(rig, names(devices))
        started = time.monotonic()
        async with running(starve(rig, share)):
            acknowledged, seconds = (await go())["acknowledged"], time.monotonic() - started
        figures = {"devices": devices, "calm": calm, "share": share, "seconds": round(seconds)}
        figures |= {"saved": devices - len(rig.ledger.state.legs), "acknowledged": acknowledged}
        figures["trouble"] = rig.trouble()[:3]
        print(json.dumps(figures | {"a_second": round(acknowledged / seconds, 2)}), flush=True)


@click.command(help=__doc__)
@click.argument("devices", type=int)
@click.option("--calm", is_flag=True, help="Only eight devices call at a time.")
@click.option("--share", default=0.05, help="The aggregator's share of one core.")
@click.option("--limit-s", default=90.0)
def main(**options: float) -> None:
    with tempfile.TemporaryDirectory() as folder:
        uvloop.run(measure(Path(folder), **options))


if __name__ == "__main__":
    main()
