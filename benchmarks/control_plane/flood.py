"""A flood of one cluster's devices in the same second, against a calm fleet at the same slots.

python -m benchmarks.control_plane.flood [DEVICES] [SECONDS AT MOST]

In a night, every device checks in and trains. In a barge, every device skips the coordinator and sends a split server
and an aggregator a large message. The barge is also run on top of a calm night, which is the hardest case for
memory. Each run has fresh servers.
"""

import asyncio
import json
import sys
import tempfile
import time
from collections import Counter
from contextlib import nullcontext
from pathlib import Path

import uvloop

from benchmarks.control_plane.crowd import crowd, names
from tests.support.rig import running_rig

CALM, CALM_LEGS = 300, 3
BARGE_AFTER_S = 10


async def run(count: int, deed: str, bargers: int = 0, **how: float) -> dict:
    with tempfile.TemporaryDirectory() as folder:
        async with (
            running_rig(Path(folder), coordinator={"discover_tasks": True}) as rig,
            crowd(rig, count, deed, within_s=1, **how) as go,
            crowd(rig, bargers, "barge", within_s=1) if bargers else nullcontext() as barge,
        ):
            await rig.open_round(names(count))
            at_rest, before, started = rig.memory_mb(), rig.cpu_s(), time.monotonic()
            night = asyncio.create_task(go())
            await asyncio.sleep(BARGE_AFTER_S if barge else 0)
            tally = (await barge() if barge else Counter()) + await night
            seconds, cpu_s, peak = time.monotonic() - started, rig.cpu_s_since(before), rig.memory_mb("VmHWM")
            servers = ("split-1", "aggregator-1", "coordinator-1")
            result = {
                **tally,
                "seconds": round(seconds, 1),
                "updates_per_s": round(tally["updates"] / seconds, 2),
                "cpu_s": cpu_s,
                "at_rest_mb": {name: at_rest[name] for name in servers},
                "peak_mb": {name: peak[name] for name in servers},
                "trouble": rig.trouble(),
            }
    print(count, deed, result, flush=True)
    return result


def memory_ratios(calm: dict, flood: dict) -> dict[str, float]:
    return {name: round(peak / calm["peak_mb"][name], 2) for name, peak in flood["peak_mb"].items()}


async def main(count: int = 12_000, limit_s: int = 3600) -> None:
    barges = await run(CALM, "barge"), await run(count, "barge")
    calm = await run(CALM, "train", legs=CALM_LEGS, has=count // CALM)  # as much work as the flood, so the same slots
    barged = await run(CALM, "train", bargers=count, legs=CALM_LEGS, has=count // CALM)
    flood = await run(count, "train", legs=1, has=1, limit_s=limit_s)
    per_cpu_s = [night["updates"] / night["cpu_s"]["split-1"] for night in (calm, flood)]
    summary = {
        "night_memory_ratio": memory_ratios(calm, flood),
        "barge_memory_ratio": memory_ratios(*barges),
        "barged_night_memory_ratio": memory_ratios(calm, barged),
        "unserved": count - flood["finished"],
        "throughput_ratio": round(flood["updates_per_s"] / calm["updates_per_s"], 2),
        "throughput_ratio_by_split_cpu": round(per_cpu_s[1] / per_cpu_s[0], 2),
    }
    print(json.dumps(summary | {"calm": calm, "flood": flood, "barges": barges, "barged": barged}))


if __name__ == "__main__":
    uvloop.run(main(*map(int, sys.argv[1:])))
