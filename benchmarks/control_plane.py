"""The control plane at the size of a whole fleet, on one machine.

python -m benchmarks.control_plane [check_ins] [servers] [cycle] [spread] [nights]

Coordinators, aggregators and the store are real processes. Devices are light. Split servers are stand-ins.
"""

import asyncio
import json
import re
import sys
import tempfile
import time
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

import msgspec
import uvloop

from benchmarks.crowd import crowd, names
from fleettune.ledger import records
from fleettune.ops.launch.children import Child
from fleettune.ops.launch.logs import LOG_FILE
from fleettune.store.labels import HALF, Label
from fleettune.store.presence import Roster
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.seal import Seal
from tests.support.light import Light, check_in
from tests.support.rig import Rig, running_rig

AT_ONCE = 200
"""Devices handing in. More than one aggregator lets wait."""


@asynccontextmanager
async def fresh(**counts: int) -> AsyncIterator[Rig]:
    with tempfile.TemporaryDirectory() as folder:
        async with running_rig(Path(folder), counts) as rig:
            yield rig
            assert not rig.trouble(), rig.trouble()


async def cores_over(rig: Rig, seconds: float) -> dict[str, float]:
    before = rig.cpu_s()
    await asyncio.sleep(seconds)
    return {name: round(used / seconds, 3) for name, used in rig.cpu_s_since(before).items()}


async def check_ins(count: int = 40_000) -> dict:
    """Each is a device's first of the night: a handshake, a Hello, a place in a cluster, and a record in the ledger."""
    async with fresh(coordinator=2) as rig, crowd(rig, count, "call_once", within_s=45) as go:
        await rig.open_round(names(count))
        before, started = rig.cpu_s(), time.monotonic()
        tally = await go()
        return {
            **tally,
            "seconds": round(time.monotonic() - started, 1),
            "recorded": sum(device.backlog_report is not None for device in rig.ledger.state.devices.values()),
            "cpu_s": rig.cpu_s_since(before),
            "peak_mb": rig.memory_mb("VmHWM"),
            "cores_at_rest": await cores_over(rig, 10),
        }


async def servers(count: int = 1000, together: int = 100) -> dict:
    """With 40,000 devices enrolled. Servers leave by being killed."""
    running: dict[int, Child] = {}
    async with fresh(coordinator=2) as rig:
        roster = await Roster.of(rig.store, "split")

        def expected() -> set[str]:
            return {"split-1", *(f"s{first + index}" for first in running for index in range(together))}

        async def change(joining: range, leaving: range) -> dict:
            before, started = rig.cpu_s(), time.monotonic()
            for first in leaving[::together]:
                running.pop(first).kill()
            for first in joining[::together]:
                running[first] = Child(["benchmarks.stand_ins", rig.file, first, together])
            await rig.until(lambda: {member.name for member in roster.serving()} == expected())
            return {"seconds": round(time.monotonic() - started, 1), "cpu_s": rig.cpu_s_since(before)}

        await rig.open_round(names(40_000))
        result = {
            "joining": await change(range(count), range(0)),
            "cores_at_rest": await cores_over(rig, 20),
            "alive_after_rest": len(roster.serving()),
            "a_fifth_replaced": await change(range(count, count + count // 5), range(count // 5)),
            "memory_mb": rig.memory_mb(),
        }
        await rig.create_deployment()
        legs = await asyncio.gather(*(rig.light(name).get_ticket(check_in(total=10**5)) for name in names(100)))
        assert {leg.ticket.server for leg in legs} <= expected()
        await change(range(0), range(count // 5, count + count // 5))
    return result


async def hand_in_all(rig: Rig, count: int, cycle_s: float) -> dict:
    """Each update has a server half of its own in the store. All go to the owner first, as tickets tell them to."""
    state, seal, half = rig.ledger.state, Seal(rig.authority.seal_key), await rig.store_server_half()
    await rig.until(lambda: state.clusters["c1"].owner)
    aggregators = sorted(rig.deployment.of_role("aggregator"), key=lambda each: each.name != state.clusters["c1"].owner)
    data, devices = await rig.store.blobs.get(half), iter(names(count))

    async def hand_in(device: Light) -> None:
        update = await rig.trained_leg(device.name, half, cycle_s)
        receipt = pb.Receipt.FromString(update.receipt.body)
        mark = receipt.leg.to_bytes(8)  # a blob's content chooses its store group
        receipt.server_half = await rig.store.blobs.put(str(Label(HALF, receipt.leg)), data[:-8] + mark)
        update.factors = update.factors[:-8] + mark
        update.receipt.CopyFrom(seal.sign(receipt))
        await device.insist([each.address for each in aggregators], calls.HAND_IN, update)
        device.hang_up()

    async def work() -> None:
        for name in devices:
            await hand_in(rig.light(name))

    before, started = rig.cpu_s(), time.monotonic()
    await asyncio.gather(*(work() for _ in range(AT_ONCE)))
    intake_s = time.monotonic() - started
    await asyncio.sleep(3)  # a close publishes at once whatever has been summed
    await rig.ledger.propose(records.CloseRound(state.round.number, "by hand"))
    await rig.until(lambda: state.settled, 1200)
    merged_s = time.monotonic() - started
    while any(key.startswith(HALF) and key != half for key in await rig.store.blobs.keys()):
        await asyncio.sleep(2)
    return {
        "intake_s": round(intake_s, 1),
        "merged_s": round(merged_s, 1),
        "swept_s": round(time.monotonic() - started, 1),
        "cpu_ms_each": {name: round(1000 * used / count, 1) for name, used in rig.cpu_s_since(before).items()},
        "peak_mb": rig.memory_mb("VmHWM"),
    }


async def merging(count: int, cycle_s: float, **counts: int) -> dict:
    async with fresh(**counts) as rig:
        await rig.open_round([*names(count), "absent"])
        await rig.create_deployment()
        await rig.trained_leg("absent", "", cycle_s)  # a leg that is awaited, so that no cycle ends early
        result = await hand_in_all(rig, count, cycle_s)
        cluster = rig.ledger.state.clusters["c1"]
        log = (rig.servers[cluster.owner].folder / LOG_FILE).read_text()
        largest = max(map(int, re.findall(r"holds (\d+) updates", log)))
        return result | {"updates": cluster.trained // 8, "versions": cluster.head.generation, "most_in_one": largest}


async def cycle(count: int = 12_000) -> dict:
    return await merging(count, cycle_s=3600)


async def spread(count: int = 1500) -> dict:
    return {"one": await merging(count, 5), "more": await merging(count, 5, aggregator=3, store=6)}


async def nights(count: int = 18, updates: int = 100) -> list[dict]:
    """More nights than versions are kept for."""
    after_each = []
    async with fresh() as rig:
        await rig.create_deployment()
        for _ in range(count):
            await rig.open_round(names(updates))
            await hand_in_all(rig, updates, 0.5)
            await rig.ledger.save_snapshot()
            await asyncio.sleep(6)
            disk = Counter()
            for file in rig.servers["store-1"].folder.rglob("*.blk"):
                disk[next((part for part in file.parts if part in ("LOG", "BLOBS")), "raft")] += file.stat().st_size
            blobs = Counter(key.partition(".")[0] for key in await rig.store.blobs.keys())
            state_kb = len(msgspec.msgpack.encode(rig.ledger.state)) >> 10
            after_each.append({"blobs": blobs, "disk_kb": {k: v >> 10 for k, v in disk.items()}, "state_kb": state_kb})
    return after_each


async def main(*chosen: str) -> None:
    parts = {part.__name__: part for part in (check_ins, servers, cycle, spread, nights)}
    results = {}
    for name in chosen or parts:
        results[name] = await parts[name]()
        print(name, results[name], flush=True)
    print(json.dumps(results))


if __name__ == "__main__":
    uvloop.run(main(*sys.argv[1:]))
