"""Seeded random crashes of store nodes under load, with old and empty disks, checked against what was acknowledged.

python -m benchmarks.store.crashes FOLDER SEED CRASHES
"""

import asyncio
import shutil
import sys
from pathlib import Path

from tests.support.store import running_trio
from tests.support.store_traffic import crash_at_random, traffic_on


async def main(folder: Path, seed: int, crashes: int) -> None:
    async with running_trio(folder) as trio:
        async with traffic_on(await trio.connect()) as traffic:
            tally = await crash_at_random(trio, traffic, seed, crashes)
        await traffic.check(trio)
    print(f"seed {seed}: {dict(sorted(tally.items()))}")
    print(f"nothing lost or doubled: {len(traffic.acknowledged)} entries, {len(traffic.successes['put'])} blobs")
    print("longest pauses, in seconds:", {kind: round(pause, 1) for kind, pause in traffic.longest_pauses().items()})
    shutil.rmtree(folder)


if __name__ == "__main__":
    asyncio.run(main(Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])))
