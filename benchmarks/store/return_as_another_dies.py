"""How long appends pause when a leader that was cut off returns just as another node dies.

python -m benchmarks.store.return_as_another_dies FOLDER COUNT
"""

import asyncio
import itertools
import sys
import time
from pathlib import Path

from tests.support.store import NODES, running_trio
from tests.support.store_traffic import traffic_on


async def measure(folder: Path, count: int) -> None:
    cases = itertools.cycle(itertools.product(("leader", "follower"), (False, True), (False, True)))
    async with running_trio(folder, relayed=True) as trio:
        async with traffic_on(await trio.connect()) as traffic:
            for dying, from_clients, dropping in itertools.islice(cases, count):
                await trio.wait_until_level()
                trio.cut_off(deposed := await trio.leader(), from_clients)
                await asyncio.sleep(1)
                await traffic.wait_for_progress()
                leader = await trio.leader()
                trio.kill(victim := leader if dying == "leader" else min(set(NODES) - {deposed, leader}))
                trio.heal(dropping)
                began = time.monotonic()
                await traffic.wait_for_progress()
                print(f"{time.monotonic() - began:.1f} s: the {dying} dies, {from_clients=}, {dropping=}", flush=True)
                trio.start(victim)
        await traffic.check(trio)


if __name__ == "__main__":
    asyncio.run(measure(Path(sys.argv[1]), int(sys.argv[2])))
