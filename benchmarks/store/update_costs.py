"""What an update, and a page of a list, costs the aggregators and the store in processor time.

    python -m benchmarks.store.update_costs 1500 --rate 60
    python -m benchmarks.store.update_costs 1500 --rate 60 --deed page --standing 200000 --enrolled 100000

Each device dials once, as a real one does, at a steady rate or all at once. What the servers use while nobody calls is
measured first, and is given apart. `--standing` blobs lie in the store beforehand, as a large fleet's lists do.
"""

import asyncio
import hashlib
import json
import os
import random
import secrets
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import click
import msgspec
import numpy as np
import uvloop

from benchmarks.control_plane.all_at_once import IN_A_RECORD, make_up_legs, train_one_leg
from benchmarks.control_plane.crowd import RECEIPTS, names
from benchmarks.control_plane.year import propose_all
from fleettune.ledger import records
from fleettune.model.codec import Codec
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from fleettune.wire.link import GrpcLink
from fleettune.wire.refusals import TryAgain
from tests.support.light import made_up_half
from tests.support.rig import Rig, running_rig

IDLE_S = 10
PAGE_BYTES = 1024
CALLERS = 64


def lay_down_blobs(rig: Rig, count: int) -> None:
    """Their labels are ahead of the ledger, so the sweep looks at them and spares them."""
    nodes = [server.folder for server in rig.servers.values() if server.server.role == "store"]
    is_shared = rig.deployment.store.blobs == "folder"
    folders = [each / "blobs" / rig.store.identity for each in ([nodes[0].parent] if is_shared else nodes)]
    with ExitStack() as stack:
        for node in rig.deployment.of_role("store") if count else ():  # or they would fetch from one another
            stack.enter_context(rig.paused(node.name))
        for number in range(count):
            data, copy = b"%d" % number, "" if is_shared else f"@{secrets.token_hex(8)}"
            name = f"lines.{10**15 + number}.{hashlib.sha256(data).hexdigest()}{copy}"
            (folders[0] / name).write_bytes(data)
            for folder in folders[1:]:
                os.link(folders[0] / name, folder / name)


def requests_of(rig: Rig, fleet: list[str], deed: str) -> list[tuple[calls.Call, object]]:
    if deed == "page":
        flags = {"era": rig.ledger.state.era, "is_first": True, "is_last": True}
        return [(calls.STORE_LIST, pb.StoreListRequest(page=os.urandom(PAGE_BYTES), **flags)) for _ in fleet]
    receipts = msgspec.msgpack.decode((rig.deployment.data / RECEIPTS).read_bytes())
    factors = made_up_half(range(1), 8, Codec.INT8, 0.01)
    return [
        (calls.HAND_IN, pb.HandInRequest(receipt=pb.Sealed.FromString(receipts[name]), factors=factors))
        for name in fleet
    ]


async def call_all(rig: Rig, fleet: list[str], deed: str, rate: float) -> tuple[Counter[str], list[float]]:
    """Returns the processor time that this took by role, and each device's wait."""
    aggregators = [each.address for each in rig.deployment.of_role("aggregator")]
    keys = [rig.authority.issue("device", name) for name in fleet]
    turns = iter(enumerate(zip(keys, requests_of(rig, fleet, deed), strict=True)))
    before, began, waits_s = rig.cpu_s(), time.monotonic(), []

    def keep_calling() -> None:
        for number, (key, (call, request)) in turns:
            time.sleep(max(0, began + number / rate - time.monotonic()))
            link, called_at = GrpcLink(key), time.monotonic()
            while True:
                try:
                    link.call(random.choice(aggregators), call, request, 30)
                    break
                except TryAgain:
                    time.sleep(0.2)
            link.hang_up()
            waits_s.append(time.monotonic() - called_at)

    with ThreadPoolExecutor(CALLERS) as threads:
        await asyncio.gather(*(asyncio.wrap_future(threads.submit(keep_calling)) for _ in range(CALLERS)))
    await rig.until(lambda: not rig.ledger.state.clusters["c1"].pending)
    return by_role(rig.cpu_s_since(before)), waits_s


def by_role(cpu_s: dict[str, float]) -> Counter[str]:
    total = Counter[str]()
    for name, seconds in cpu_s.items():
        total[name.partition("-")[0]] += seconds
    return total


async def measure(
    folder: Path, *, devices: int, deed: str, rate: float, aggregators: int, blobs: str, standing: int, enrolled: int
) -> None:
    async with running_rig(folder, {"aggregator": aggregators}, store={"blobs": blobs}) as rig:
        everyone = names(max(devices, enrolled))
        starts = range(0, len(everyone), IN_A_RECORD)
        await propose_all(rig.ledger, [records.Enroll(everyone[at : at + IN_A_RECORD]) for at in starts])
        await rig.create_cluster()
        await rig.ledger.propose(records.RollCall("c1", await rig.open_round(["first"])))
        ticket = await train_one_leg(rig)
        await asyncio.to_thread(lay_down_blobs, rig, standing)
        if deed == "update":
            await make_up_legs(rig, names(devices), ticket)
        await asyncio.sleep(3 * IDLE_S if standing else 0)
        before = rig.cpu_s()
        await asyncio.sleep(IDLE_S)
        idle, began = by_role(rig.cpu_s_since(before)), time.monotonic()
        used, waits_s = await call_all(rig, names(devices), deed, rate)
        seconds = time.monotonic() - began
        figures = {
            "deed": deed,
            "a_second": round(devices / seconds, 1),
            "ms_each": {role: round(1e3 * (used[role] - idle[role] * seconds / IDLE_S) / devices, 2) for role in used},
            "idle_cores": {role: round(each / IDLE_S, 3) for role, each in idle.items()},
            "wait_s": np.percentile(waits_s, [50, 99]).round(2).tolist(),
            "peak_mb": rig.memory_mb("VmHWM"),
            "trouble": rig.trouble()[:3],
        }
        print(json.dumps(figures), flush=True)


@click.command(help=__doc__)
@click.argument("devices", type=int)
@click.option("--deed", type=click.Choice(["update", "page"]), default="update")
@click.option("--rate", default=60.0, help="Devices a second.")
@click.option("--aggregators", default=2)
@click.option("--blobs", type=click.Choice(["nodes", "folder"]), default="nodes")
@click.option("--standing", default=0)
@click.option("--enrolled", default=0, help="The whole fleet, if it is larger.")
def main(**options: float) -> None:
    with tempfile.TemporaryDirectory() as folder:
        uvloop.run(measure(Path(folder), **options))


if __name__ == "__main__":
    main()
