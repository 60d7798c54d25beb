"""How long `fleettune status` takes, again and again through a night of made-up records, and what a coordinator spends.

python -m benchmarks.control_plane.status
"""

import asyncio
import json
import shlex
import sys
import tempfile
import time
from pathlib import Path
from statistics import median

import click
import psutil
import uvloop

from benchmarks.control_plane import made_up_nights
from benchmarks.control_plane.year import FILE, propose_all, running_store
from fleettune.ops.launch.health import health_of
from fleettune.ops.launch.supervisor import Supervised, supervising
from fleettune.store.compaction import compact
from fleettune.store.context import running
from fleettune.store.follower import Ledger

AT_ONCE = 500


async def measure(folder: Path, devices: int, records_a_second: int, commands: tuple[str, ...]) -> dict:
    names, seconds = made_up_nights.device_names(devices), {command: [] for command in commands}

    async def keep_asking(command: str) -> None:
        while True:
            started = time.monotonic()
            asking = await asyncio.create_subprocess_exec(
                *shlex.split(command), "status", cwd=folder, stdout=asyncio.subprocess.DEVNULL
            )
            try:
                assert await asking.wait() == 0
            finally:
                if asking.returncode is None:
                    asking.kill()
            seconds[command].append(round(time.monotonic() - started, 1))
            await asyncio.sleep(2)

    async def keep_compacting() -> None:
        while True:
            await asyncio.sleep(5)
            await compact(store, ledger.state, None)

    async with running_store(folder) as (deployment, store), Ledger.following(store) as ledger:
        for batch in made_up_nights.enrollment([*names, "absent"]):  # or the coordinator would close the round itself
            await propose_all(ledger, batch)
        await ledger.save_snapshot()
        (server,) = deployment.of_role("coordinator")
        async with supervising([coordinator := Supervised(deployment, folder / FILE, server)], 0):
            while (await health_of(server, True)).trouble:
                await asyncio.sleep(0.2)
            process, first, started = psutil.Process(coordinator.child.pid), ledger.state.sequence, time.monotonic()
            cpu_before_s = sum(process.cpu_times()[:2])
            async with running(keep_compacting(), *map(keep_asking, commands)):
                for batch in made_up_nights.night(ledger.state, names, cycles_a_leg=1):
                    for at in range(0, len(batch), AT_ONCE):
                        await propose_all(ledger, batch[at : at + AT_ONCE])
                        due_s = (ledger.state.sequence - first) / records_a_second
                        await asyncio.sleep(started + due_s - time.monotonic())
                while not all(seconds.values()):
                    await asyncio.sleep(0.2)
            return {
                "devices": devices,
                "records": ledger.state.sequence - first,
                "night_s": round(time.monotonic() - started),
                "coordinator_cpu_s": round(sum(process.cpu_times()[:2]) - cpu_before_s, 1),
                "status_s": [{"median": median(each), "longest": max(each), "all": each} for each in seconds.values()],
            }


@click.command(help=__doc__)
@click.option("--devices", default=40_000)
@click.option("--records-a-second", default=2000, help="About ten times the pace of a night of 40 minutes.")
@click.option("--against", help="Another release's `fleettune` command, to be timed beside this one.")
def main(devices: int, records_a_second: int, against: str | None) -> None:
    commands = (f"{sys.executable} -m fleettune", *([against] if against else []))
    with tempfile.TemporaryDirectory() as folder:
        print(json.dumps(uvloop.run(measure(Path(folder), devices, records_a_second, commands))))


if __name__ == "__main__":
    main()
