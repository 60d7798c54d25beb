"""What one coordinator gets done when more devices call than it can take, and what that costs a night under way.

    python -m benchmarks.control_plane.overload 12000 --within-s 1 --working 64

The callers make their first calls of the night, and have nothing to train. The `--working` devices train legs of one
step meanwhile, so they need the coordinator far more often than real ones do. With four cores or more, the coordinator
and the callers each get one to themselves.
"""

import asyncio
import json
import os
import sys
import tempfile
import time
from contextlib import AsyncExitStack
from pathlib import Path

import click
import psutil
import uvloop

from benchmarks.control_plane import lean
from benchmarks.control_plane.crowd import crowd, names
from fleettune.ledger import records
from tests.support.rig import Rig, running_rig

COORDINATOR = "coordinator-1"
WARMING_S, CALM_S = 10, 15


def set_apart(*pids: int) -> None:
    """Gives each of these processes a core, and all else that this one has started the rest."""
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) >= 2 * len(pids):
        for process in psutil.Process(), *psutil.Process().children(recursive=True):
            own = [cores[pids.index(process.pid)]] if process.pid in pids else cores[len(pids) :]
            for thread in process.threads():
                os.sched_setaffinity(thread.id, own)


class Rate:
    """The working devices' examples that are saved a second, since it was made."""

    def __init__(self, rig: Rig) -> None:
        self._cluster = rig.ledger.state.clusters["c1"]
        self._began, self._trained = time.monotonic(), self._cluster.trained

    def so_far(self) -> float:
        return round((self._cluster.trained - self._trained) / (time.monotonic() - self._began), 1)


async def measure(folder: Path, callers: int, within_s: float, working: int, limit_s: float) -> None:
    async with AsyncExitStack() as stack:
        rig, pipe = await stack.enter_async_context(running_rig(folder)), asyncio.subprocess.PIPE
        command = sys.executable, "-m", lean.__name__, str(rig.file), str(callers), str(within_s), str(limit_s)
        flood = await asyncio.create_subprocess_exec(*command, stdin=pipe, stdout=pipe)
        stack.callback(lambda: flood.returncode is None and flood.kill())
        await rig.create_cluster()
        await rig.open_round([*names(working), *lean.flood_names(callers), "keeps-it-open"])
        figures: dict[str, object] = {"callers": callers, "within_s": within_s, "working": working}
        if working:
            train = await stack.enter_async_context(crowd(rig, working, "train", within_s=1, legs=10**4, has=10**4))
            reports = [records.BacklogReport(name, 1, "scanner", 10**5, "c1") for name in names(working)]
            await asyncio.gather(*map(rig.ledger.propose, reports))
        await rig.ledger.propose(records.RollCall("c1", 1))
        await flood.stdout.readline()
        set_apart(rig.servers[COORDINATOR].child.pid, flood.pid)
        if working:
            stack.callback(asyncio.create_task(train()).cancel)
            await asyncio.sleep(WARMING_S)
            calm = Rate(rig)
            await asyncio.sleep(CALM_S)
            figures["calm_examples_per_s"] = calm.so_far()
        at_rest_mb, before, started, flooded = rig.memory_mb()[COORDINATOR], rig.cpu_s(), time.monotonic(), Rate(rig)
        flood.stdin.write(b"\n")
        tally = json.loads(await flood.stdout.readline())
        done = tally.get("checked_in", 1)
        figures |= tally | {
            "flooded_examples_per_s": flooded.so_far(),
            "check_ins_per_s": round(done / (time.monotonic() - started)),
            "cpu_ms_each": {name: round(1000 * spent / done, 2) for name, spent in rig.cpu_s_since(before).items()},
            "coordinator_mb": [at_rest_mb, rig.memory_mb("VmHWM")[COORDINATOR]],
            "load": round(psutil.getloadavg()[0]),
            "trouble": rig.trouble()[:3],
        }
        print(json.dumps(figures), flush=True)


@click.command(help=__doc__)
@click.argument("callers", type=int)
@click.option("--within-s", default=1.0, help="They first call over so long.")
@click.option("--limit-s", default=600.0, help="They are stopped after so long.")
@click.option("--working", default=0)
def main(**options: float) -> None:
    with tempfile.TemporaryDirectory() as folder:
        uvloop.run(measure(Path(folder), **options))


if __name__ == "__main__":
    main()
