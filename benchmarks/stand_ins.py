"""Stand-ins for split servers. Each has its own connections to the store, hears the coordinators, and reports its load.

python -m benchmarks.stand_ins DEPLOYMENT_FILE FIRST COUNT
"""

import asyncio
import random
import sys
from pathlib import Path

import uvloop

from fleettune.ops.launch.deployment import Deployment
from fleettune.store.client import Store
from fleettune.store.presence import Member, Roster, announce

JOIN_EVERY_S = 0.3


async def stand_in(deployment: Deployment, name: str, delay_s: float) -> None:
    await asyncio.sleep(delay_s)
    store, boot = await Store.connect(deployment.store_addresses, deployment.operator_keys), random.getrandbits(63)
    await Roster.of(store, "coordinator")
    load = {"slots": 48, "flops_per_s": 3e10}
    await announce(store, lambda: Member("split", name, "nowhere:1", boot, slots_taken=random.randrange(8), **load))


async def main(deployment: Deployment, first: int, count: int) -> None:
    await asyncio.gather(*(stand_in(deployment, f"s{first + index}", index * JOIN_EVERY_S) for index in range(count)))


if __name__ == "__main__":
    uvloop.run(main(Deployment.load(Path(sys.argv[1])), int(sys.argv[2]), int(sys.argv[3])))
