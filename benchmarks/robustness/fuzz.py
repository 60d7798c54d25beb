"""Malformed messages for each call that a device can make, against real servers.

python -m benchmarks.robustness.fuzz [MESSAGES FOR EACH CALL] [SEED]
"""

import json
import sys
import tempfile
from pathlib import Path

import uvloop

from tests.security.fuzzing import fuzz
from tests.support.rig import running_rig


async def main(each: int = 100_000, seed: int = 1) -> None:
    with tempfile.TemporaryDirectory() as folder:
        async with running_rig(Path(folder)) as rig:
            found = await fuzz(rig, each, seed)
            print(json.dumps(found | {"cpu_s": rig.cpu_s_since(dict.fromkeys(rig.servers, 0))}))


if __name__ == "__main__":
    uvloop.run(main(*map(int, sys.argv[1:])))
