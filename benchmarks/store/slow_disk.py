"""What a slow disk costs the store under load: `python -m benchmarks.store.slow_disk FOLDER [CASE...]`.

A case's cost is the seconds for which appends, or blob writes, ran at under half of their calm rate.
"""

import asyncio
import itertools
import json
import os
import random
import shutil
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from fleettune.store.client import Store
from fleettune.store.errors import StoreUnavailable
from tests.support.store import running_trio

CLIENTS, APPENDERS, BLOB_WRITERS = 6, 200, 24
CALM_S, SLOW_S = 5, 45
LEADER = 1


class Case(NamedTuple):
    slow: tuple[int, ...] = (LEADER,)
    sync_s: float = 1.0


CASES = {
    "leader": Case(),
    "leader-100ms": Case(sync_s=0.1),
    "leader-hung": Case(sync_s=1000),
    "follower": Case(slow=(2,)),
    "all": Case(slow=(0, 1, 2)),
}


async def write(store: Store, kind: str, done: list[float]) -> None:
    for number in itertools.count():
        await asyncio.sleep(random.random())
        with suppress(StoreUnavailable):
            if kind == "append":
                await store.log.append(os.urandom(200))
            else:
                await store.blobs.delete(await store.blobs.put(f"half.{number}", os.urandom(100_000)))
            done.append(time.monotonic())


async def measure(folder: Path, case: Case) -> dict:
    async with running_trio(folder, slowable=True) as trio, asyncio.TaskGroup() as group:
        await trio.make_leader(LEADER)
        stores, done = [await trio.connect() for _ in range(CLIENTS)], {"append": [], "blob": []}
        kinds = ["append"] * APPENDERS + ["blob"] * BLOB_WRITERS
        tasks = [group.create_task(write(stores[n % CLIENTS], kind, done[kind])) for n, kind in enumerate(kinds)]
        await asyncio.sleep(CALM_S + 1)
        servers, began = [trio.server(index) for index in range(3)], time.monotonic()
        for index in case.slow:
            trio.slow_disk(index, case.sync_s)
        await asyncio.sleep(SLOW_S)
        for task in tasks:
            task.cancel()
        figures: dict = {"restarted": [index for index, server in enumerate(servers) if not server.is_running()]}
    for kind, times in done.items():
        each_second = Counter((at - began) // 1 for at in times)
        calm = sum(each_second[second] for second in range(-CALM_S, 0)) / CALM_S
        lost_s = sum(each_second[second] < calm / 2 for second in range(SLOW_S))
        figures[kind] = {"calm_per_s": calm, "lost_s": lost_s, "of_s": SLOW_S}
    return figures


if __name__ == "__main__":
    for name in sys.argv[2:] or CASES:
        folder = Path(sys.argv[1]) / name
        print(json.dumps({"case": name, **asyncio.run(measure(folder, CASES[name]))}), flush=True)
        shutil.rmtree(folder)
